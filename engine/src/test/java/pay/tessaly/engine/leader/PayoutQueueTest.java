package pay.tessaly.engine.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.saga.Reply;

class PayoutQueueTest {
    private final PayoutQueue queue = new PayoutQueue(0);

    private long ahead(String ticket, long amount, boolean isRenewal, long nowMs) {
        Encoder out = new Encoder();
        queue.answer(FinanceQuery.queue(ticket, "USD", amount, isRenewal), nowMs)
                .writeReply(out);
        return Reply.valueOf(new Decoder(out.toBytes())).number();
    }

    @Test
    void aPayoutThatAnEarlierLeaderLetThroughIsAheadOfThoseThatCameFirstHere() {
        assertThat(ahead("new", 5, false, 10)).isGreaterThanOrEqualTo(700);
        ahead("old", 700, true, 400);

        assertThat(ahead("new", 5, false, 1000)).isEqualTo(700);
    }

    @Test
    void oneThatAsksAgainGoesBehindTheOthersThatWereInherited() {
        ahead("first", 700, true, 300);
        ahead("second", 5, true, 400);

        assertThat(ahead("second", 5, false, 1000)).isEqualTo(700);
    }
}
