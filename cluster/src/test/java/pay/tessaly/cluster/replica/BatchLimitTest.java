package pay.tessaly.cluster.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.route.Answer;

class BatchLimitTest {
    private final BatchLimit limit = new BatchLimit();

    @Test
    void followsWhatTheLastCommandsCost() {
        limit.onApplied(10_000, 500_000);
        assertThat(limit.commands()).isEqualTo(800);

        limit.onApplied(800, 1600);
        assertThat(limit.commands()).isEqualTo(20_000);

        limit.onApplied(1, 700_000);
        assertThat(limit.commands()).isEqualTo(BatchLimit.LEAST);
    }

    @Test
    void aBatchThatIsCutKeepsItsOrderAndItsWaitersGoLast() {
        List<String> answered = new ArrayList<>();
        Batch batch = new Batch(0, new Encoder());
        for (String command : List.of("a", "b", "c", "d", "e")) {
            batch.add(new Encoder().text(command), _ -> answered.add(command));
        }
        batch.addWaiter(_ -> answered.add("waiter"), new Answer.Unknown());

        List<Batch> pieces = List.of(batch.takeFirst(2), batch.takeFirst(2), batch);

        assertThat(pieces).map(BatchLimitTest::commandsOf).containsExactly("ab", "cd", "e");
        pieces.forEach(piece -> piece.answerAll(new Answer.Unknown()));
        assertThat(answered).containsExactly("a", "b", "c", "d", "e", "waiter");
    }

    private static String commandsOf(Batch batch) {
        Decoder in = new Decoder(batch.seal(1));
        in.number();
        StringBuilder commands = new StringBuilder();
        while (in.remaining() > 0) {
            commands.append(in.nested().text());
        }
        return commands.toString();
    }
}
