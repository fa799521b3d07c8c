package pay.tessaly.server.annex;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.service.Leader;
import pay.tessaly.cluster.service.Service;
import pay.tessaly.cluster.service.Tenure;
import pay.tessaly.money.saga.Reply;

/**
 * A shard's service together with its annexes.
 *
 * @param annexes in the order of their tags
 */
public record AnnexedService(Service main, List<Annex> annexes) implements Service {
    @Override
    public void apply(Decoder command, long timeMs, @Nullable Encoder result) {
        if (!isForAnnex(command)) {
            main.apply(command, timeMs, result);
            return;
        }
        Reply reply = annexes.get(command.count() - Annex.FIRST_TAG).apply(command, timeMs);
        if (result != null) {
            reply.writeReply(result);
        }
    }

    private static boolean isForAnnex(Decoder message) {
        return message.fork().count() >= Annex.FIRST_TAG;
    }

    @Override
    public void write(Encoder out) {
        main.write(out);
        annexes.forEach(annex -> annex.write(out));
    }

    @Override
    public void load(Decoder image) {
        main.load(image);
        annexes.forEach(annex -> annex.load(image));
    }

    @Override
    public Tenure lead(Leader leader) {
        return new Duties(
                main.lead(leader),
                annexes.stream().map(annex -> annex.lead(leader)).toList());
    }

    private record Duties(Tenure main, List<Annex.Duty> duties) implements Tenure {
        @Override
        public @Nullable Answer refusal(Decoder command) {
            return isForAnnex(command) ? null : main.refusal(command);
        }

        @Override
        public void read(Decoder query, Consumer<Answer> reply) {
            if (isForAnnex(query)) {
                reply.accept(
                        Answer.ok(duties.get(query.count() - Annex.FIRST_TAG).answer(query)::writeReply));
            } else {
                main.read(query, reply);
            }
        }

        @Override
        public void tick() {
            main.tick();
            duties.forEach(Annex.Duty::tick);
        }

        @Override
        public void end() {
            main.end();
            duties.forEach(Annex.Duty::end);
        }
    }
}
