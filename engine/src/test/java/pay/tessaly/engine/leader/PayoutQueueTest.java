package pay.tessaly.engine.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.saga.Reply;

class PayoutQueueTest {
    private final PayoutQueue queue = new PayoutQueue(0);

    private long ahead(String ticket, long amount, long nowMs) {
        Encoder out = new Encoder();
        queue.answer(FinanceQuery.queue(ticket, "USD", amount), nowMs).writeReply(out);
        return Reply.valueOf(new Decoder(out.toBytes())).number();
    }

    @Test
    void aNewLeaderLetsNobodyThroughWhileAnEarlierOnesPlacesLast() {
        assertThat(ahead("new", 5, 10)).isEqualTo(Long.MAX_VALUE);
        assertThat(ahead("new", 5, FinanceQuery.PLACE_KEPT_MS - 1)).isEqualTo(Long.MAX_VALUE);
        assertThat(ahead("new", 5, FinanceQuery.PLACE_KEPT_MS)).isZero();
    }

    @Test
    void oneThatAsksAgainKeepsItsPlaceUnlessThatHasLapsed() {
        ahead("first", 700, 2000);
        ahead("second", 5, 3000);
        assertThat(ahead("first", 700, 3100)).isZero();
        assertThat(ahead("second", 5, 4000)).isEqualTo(700);
        assertThat(ahead("first", 700, 5000)).isEqualTo(5);
    }
}
