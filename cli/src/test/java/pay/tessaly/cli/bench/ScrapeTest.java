package pay.tessaly.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScrapeTest {
    private static Scrape histogram(int fast, int slow, double sumS) {
        return Scrape.parse("""
                # TYPE tpay_t histogram
                tpay_t_bucket{kind="a",le="0.002"} %d
                tpay_t_bucket{kind="a",le="0.128"} %d
                tpay_t_bucket{kind="a",le="+Inf"} %2$d
                tpay_t_count{kind="a"} %2$d
                tpay_t_sum{kind="a"} %s
                tpay_t_count{kind="b"} 7
                """.formatted(fast, fast + slow, sumS));
    }

    @Test
    void aWindowCountsOnlyWhatCameBetweenItsEnds() {
        Scrape window = histogram(1090, 10, 2.5).plus(histogram(1000, 0, 1.5), -1);

        assertThat(window.total("tpay_t_count", "")).isEqualTo(100);
        assertThat(window.meanMs("tpay_t", "kind=\"a\"")).isEqualTo(10);
        assertThat(window.boundMs("tpay_t", "kind=\"a\"", 0.5)).isEqualTo(2);
        assertThat(window.boundMs("tpay_t", "kind=\"a\"", 0.99)).isEqualTo(128);
    }
}
