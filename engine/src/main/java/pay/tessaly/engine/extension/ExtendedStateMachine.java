package pay.tessaly.engine.extension;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.LeaderRole;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.engine.backup.BackupHold;
import pay.tessaly.money.saga.Reply;

/**
 * A shard's state machine together with its extensions.
 *
 * @param extensions in the order of their tags
 * @param afterExtension follows each of their commands
 */
public record ExtendedStateMachine(StateMachine main, List<StateMachineExtension> extensions, Runnable afterExtension)
        implements StateMachine {
    @Override
    public void apply(Decoder command, long timeMs, @Nullable Encoder result) {
        if (!isForExtension(command)) {
            main.apply(command, timeMs, result);
            return;
        }
        Reply reply = pick(extensions, command).apply(command, timeMs);
        afterExtension.run();
        if (result != null) {
            reply.writeReply(result);
        }
    }

    private static <T> T pick(List<T> byTag, Decoder message) {
        int tag = message.count();
        if (tag - StateMachineExtension.FIRST_TAG >= byTag.size()) {
            throw MalformedException.unknown("annex", tag);
        }
        return byTag.get(tag - StateMachineExtension.FIRST_TAG);
    }

    private static boolean isForExtension(Decoder message) {
        return message.fork().count() >= StateMachineExtension.FIRST_TAG;
    }

    @Override
    public void upgrade(FeatureLevel level) {
        main.upgrade(level);
        extensions.forEach(extension -> extension.upgrade(level));
    }

    @Override
    public void write(Encoder out) {
        main.write(out);
        extensions.forEach(extension -> extension.write(out));
    }

    @Override
    public void load(Decoder image) {
        main.load(image);
        extensions.forEach(extension -> extension.load(image));
    }

    @Override
    public LeaderRole lead(Leader leader) {
        LeaderRole role = main.lead(leader);
        BackupHold backup = role instanceof BackupHold hold ? hold : () -> false;
        return new Duties(
                role,
                extensions,
                extensions.stream()
                        .map(extension -> extension.lead(leader, backup))
                        .toList());
    }

    private record Duties(
            LeaderRole main, List<StateMachineExtension> extensions, List<StateMachineExtension.Duty> duties)
            implements LeaderRole {
        @Override
        public @Nullable Answer screen(Decoder command, Encoder logged) {
            if (!isForExtension(command)) {
                return main.screen(command, logged);
            }
            Decoder again = command.fork();
            pick(extensions, command).check(command);
            return pick(duties, again).screen(again);
        }

        @Override
        public void read(Decoder query, Consumer<Answer> reply) {
            if (Coverage.starts(query)) {
                // It holds for a shard that can't split. One that can has taken it off, and checked it.
                Coverage.read(query);
            }
            if (isForExtension(query)) {
                pick(duties, query).read(query, reply);
            } else {
                main.read(query, reply);
            }
        }

        @Override
        public void committed(long waitedMs, long tookMs) {
            main.committed(waitedMs, tookMs);
        }

        @Override
        public void tick() {
            main.tick();
            duties.forEach(StateMachineExtension.Duty::tick);
        }

        @Override
        public void end() {
            main.end();
            duties.forEach(StateMachineExtension.Duty::end);
        }
    }
}
