package pay.tessaly.cluster.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketAddressTest {
    @ParameterizedTest
    @CsvSource({
        "s3://pay?endpoint=http://127.0.0.1:8333, '', us-east-1",
        "s3://pay/?endpoint=http%3A%2F%2F127.0.0.1%3A8333, '', us-east-1",
        "s3://pay/a/b.c/?region=auto&endpoint=http://127.0.0.1:8333, a/b.c/, auto"
    })
    void isRead(String url, String prefix, String region) {
        assertThat(BucketAddress.parse(url))
                .isEqualTo(new BucketAddress("pay", prefix, URI.create("http://127.0.0.1:8333"), region));
    }

    @ParameterizedTest
    @CsvSource({
        "s3:pay, must start with",
        "s3://pay/a, needs an endpoint",
        "s3://pay?endpoint=127.0.0.1, needs an endpoint",
        "s3://pay?endpoint=http://127.0.0.1/pay, needs an endpoint",
        "s3://pay?endpoint=http://127.0.0.1:99999, needs an endpoint",
        "s3://Pay?endpoint=http://127.0.0.1, needs a name",
        "s3://pay/a/../b?endpoint=http://127.0.0.1, may have a prefix",
        "s3://pay/a//b?endpoint=http://127.0.0.1, may have a prefix",
        "s3://id:hunter2@pay?endpoint=http://127.0.0.1, takes no credentials",
        "s3://pay?endpoint=http://127.0.0.1&secret=hunter2, nothing else",
        "s3://pay?endpoint=http://127.0.0.1&region=, needs a region"
    })
    void aMistakeIsNamed(String url, String why) {
        assertThatThrownBy(() -> BucketAddress.parse(url))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(why)
                .hasMessageNotContaining("hunter2");
    }
}
