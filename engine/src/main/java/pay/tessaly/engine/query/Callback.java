package pay.tessaly.engine.query;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.GatewaySet;
import pay.tessaly.money.saga.Outcome;

/**
 * Passes a gateway's callback to the leader that has its call. Like an {@link Instruction} it is never logged: the leader
 * compares the operation with its call, and commits what it makes of that. It is answered after that commit.
 * It is sent as a write, in the form of the command to settle with the fingerprint behind it.
 *
 * @param signers the gateways that have the secret which it was signed with
 */
public record Callback(Outcome outcome, long fingerprint, GatewaySet signers) implements Encodable {
    @Override
    public void write(Encoder out) {
        Command.settle(outcome).write(out);
        out.number(fingerprint);
        if (!signers.equals(GatewaySet.ALL)) {
            signers.write(out);
        }
    }

    /** @param rest what follows a command to settle */
    public static boolean isNext(Decoder rest) {
        return rest.remaining() > 0;
    }

    public static Callback read(Outcome outcome, Decoder rest) {
        return new Callback(outcome, rest.number(), rest.remaining() == 0 ? GatewaySet.ALL : GatewaySet.read(rest));
    }
}
