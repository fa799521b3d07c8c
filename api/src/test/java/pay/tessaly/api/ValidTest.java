package pay.tessaly.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValidTest {
    @ParameterizedTest
    @ValueSource(strings = {"usd", "EUR", "JPY", "KWD", "SSP", "XOF", "XAF", "XCD", "XPF", "CLF", "LSL", "BTN", "PAB"})
    void aSaleMayBeInAnyCurrencyThatIsInUse(String code) {
        assertThat(forSale(code)).isUpperCase().isEqualToIgnoringCase(code);
    }

    @ParameterizedTest
    @ValueSource(strings = {"XXX", "XTS", "XAU", "DEM"})
    void otherCodesOnlyNameBalancesThatExist(String code) {
        assertThatThrownBy(() -> forSale(code)).hasMessageContaining("in use");
        assertThat(Valid.currency("currency", code)).isEqualTo(code);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ßp", "uſd", "ınr", "US", ""})
    void whatOnlyLooksLikeACodeIsRefused(String text) {
        assertThatThrownBy(() -> Valid.currency("currency", text)).hasMessageContaining("ISO 4217");
    }

    private static String forSale(String text) {
        String code = Valid.currency("currency", text);
        Valid.requireInUse("currency", code);
        return code;
    }
}
