package pay.tessaly.backoffice.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.money.reconcile.Movement;

class ReadLanesTest {
    private final ReadLanes lanes = new ReadLanes();
    private final List<Runnable> answers = new ArrayList<>();
    private final List<Long> seqs = new ArrayList<>();
    private final List<String> outcomes = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({
        "999, -1, 128, unfinished",
        "70, -1, 70, ended",
        "64, -1, 64, ended",
        "999, 64, 64, unfinished",
        "999, 0, 0, failed"
    })
    void stretchesAreJoinedUpToTheFirstThatIsNotFull(long rows, long failsAfter, long given, String outcome) {
        lanes.note(30, false, 3000);
        read(rows, failsAfter);

        answers.reversed().forEach(Runnable::run);

        assertThat(seqs).isEqualTo(LongStream.rangeClosed(1, given).boxed().toList());
        assertThat(outcomes).containsExactly(outcome);
    }

    @Test
    void aFeedThatMayBeRateLimitedGetsOneRequestAtATime() {
        lanes.note(30, false, 32_000);
        read(999, -1);

        assertThat(answers).hasSize(1);
    }

    private void read(long rows, long failsAfter) {
        Settlements feed = (afterSeq, limit, then, failed) -> answers.add(
                afterSeq == failsAfter
                        ? () -> failed.accept("no answer")
                        : () -> then.accept(LongStream.rangeClosed(afterSeq + 1, Math.min(rows, afterSeq + limit))
                                .mapToObj(seq -> new Settlements.Row(
                                        seq, new Movement("op", Movement.Type.FEE, "USD", 1, ""), ""))
                                .iterator()));
        lanes.read(
                feed,
                0,
                10_000,
                page -> {
                    try {
                        page.forEachRemaining(row -> seqs.add(row.seq()));
                        outcomes.add("ended");
                    } catch (Settlements.Unfinished _) {
                        outcomes.add("unfinished");
                    }
                },
                _ -> outcomes.add("failed"));
    }
}
