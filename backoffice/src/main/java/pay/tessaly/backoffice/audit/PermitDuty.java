package pay.tessaly.backoffice.audit;

import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Decision;
import pay.tessaly.engine.part.Duty;
import pay.tessaly.engine.split.Redirect;
import pay.tessaly.money.part.Permit;
import pay.tessaly.money.saga.Ownership;

/** Sends the closing of a {@link Permit} where the permit's own command would go. */
public record PermitDuty(Ownership ownership, int shard) implements Duty {
    @Override
    public Decision admit(Decoder command) {
        return Decision.commitUnless(
                Redirect.ofId(ownership, shard, Permit.read(command).subject()));
    }

    @Override
    public void read(Decoder query, Consumer<Answer> reply) {
        throw new MalformedException("only its closing tells what became of a permit");
    }

    @Override
    public void tick() {}

    @Override
    public void end() {}
}
