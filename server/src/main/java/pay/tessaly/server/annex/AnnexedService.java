package pay.tessaly.server.annex;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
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
        Reply reply = pick(annexes, command).apply(command, timeMs);
        if (result != null) {
            reply.writeReply(result);
        }
    }

    private static <T> T pick(List<T> byTag, Decoder message) {
        int tag = message.count();
        if (tag - Annex.FIRST_TAG >= byTag.size()) {
            throw MalformedException.unknown("annex", tag);
        }
        return byTag.get(tag - Annex.FIRST_TAG);
    }

    private static boolean isForAnnex(Decoder message) {
        return message.fork().count() >= Annex.FIRST_TAG;
    }

    @Override
    public void upgrade(FeatureLevel level) {
        main.upgrade(level);
        annexes.forEach(annex -> annex.upgrade(level));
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
                annexes,
                annexes.stream().map(annex -> annex.lead(leader)).toList());
    }

    private record Duties(Tenure main, List<Annex> annexes, List<Annex.Duty> duties) implements Tenure {
        @Override
        public @Nullable Answer screen(Decoder command, Encoder logged) {
            if (!isForAnnex(command)) {
                return main.screen(command, logged);
            }
            pick(annexes, command).check(command);
            return null;
        }

        @Override
        public void read(Decoder query, Consumer<Answer> reply) {
            if (isForAnnex(query)) {
                reply.accept(Answer.ok(pick(duties, query).answer(query)::writeReply));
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
