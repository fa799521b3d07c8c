package pay.tessaly.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WebUrlsTest {
    @ParameterizedTest
    @CsvSource({
        "http://shop_web_1:8080/hooks, http://shop_web_1:8080/hooks, shop_web_1, 8080",
        "HTTPS://Shop.Example/Hooks, https://Shop.Example/Hooks, Shop.Example, 443",
        "https://shop.example.:8443, https://shop.example.:8443, shop.example., 8443",
        "http://[::1]:7000/a, http://[::1]:7000/a, ::1, 7000",
        "http://[::1], http://[::1], ::1, 80",
        "http://10.0.0.1:/a, http://10.0.0.1/a, 10.0.0.1, 80",
        "http://web.3f2a/, http://web.3f2a/, web.3f2a, 80",
        "https://bücher.example/für, https://xn--bcher-kva.example/f%C3%BCr, xn--bcher-kva.example, 443",
        "http://h/[a]|b?c[]={d}&e=5%#f, http://h/%5Ba%5D%7Cb?c[]=%7Bd%7D&e=5%25#f, h, 80"
    })
    void aUrlIsTakenAsItIsWritten(String written, String parsed, String host, int port) {
        assertThat(WebUrls.parse(written)).hasToString(parsed);
        assertThat(Origin.of(WebUrls.parse(written).resolve("/")))
                .extracting(Origin::host, Origin::port)
                .containsExactly(host, port);
    }

    @ParameterizedTest
    @CsvSource({
        "shop.example/hooks, must begin with http",
        "ftp://shop.example, must begin with http",
        "http:///hooks, has no host",
        "http://me:secret@shop.example, no user name or password",
        "http://shop.example:65536, has a port",
        "http://shop.example:http, has a port",
        "http://::1:7000, needs brackets",
        "http://[::g], no IPv6 address",
        "http://10.0.0.256, wrong IPv4 address",
        "http://shop..example, wrong host name",
        "http://sh*p.example, a sign other than",
        "http://straße.example, xn-- form",
        "https://shop_web/hooks, no certificate can name",
        "http://shop.example/my hooks, has a space",
        "http://shop.example/?a, no query"
    })
    void aRefusalNamesItsCause(String written, String cause) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> WebUrls.parseBase(written))
                .withMessageContaining(cause)
                .withMessageNotContaining("secret");
    }

    @ParameterizedTest
    @CsvSource({
        "https://Bücher.example/für?q={a}, https://xn--bcher-kva.example/f%C3%BCr?q={a}",
        "HTTPS://shop_web/a|b, HTTPS://shop_web/a|b",
        "app:/bezahlt/ü, app:/bezahlt/%C3%BC"
    })
    void aUrlThatIsPassedOnChangesOnlyWhereItIsNotAscii(String written, String passed) {
        assertThat(WebUrls.toAscii(written)).isEqualTo(passed);
    }
}
