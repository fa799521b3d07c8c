package pay.tessaly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

class VerifyDuringMoveTest {
    private static final String ORDER = """
            {"shopper": "u", "currency": "USD", "payment_method": "tok_ok", "legs": [{"seller": "s", "amount": 5}]}""";

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(4, 0).withShards(1, 1));

    @Test
    void soundBooksPassThoughAReplicaMovesAway() {
        world.found();
        world.client().await("PUT", "/v1/checkouts/c?wait=5", ORDER);
        time.passMs(5000);
        Shard ledger = ledger();
        int replicaId = ledger.preferred() == 2 ? 1 : 2;
        slowTheReadsOf(world.machine(ledger.node(ledger.preferred())));

        Reply verification = verify();
        time.passMs(9000);
        world.client().await("PUT", "/v1/cluster/nodes/" + ledger.node(replicaId) + "/drain", "");
        while (verification.status() == 202 && time.nowMs() < 120_000) {
            time.passMs(500);
            verification = verify();
        }

        assertThat(ledger().involves(ledger.node(replicaId))).isFalse();
        assertThat(verification.text("status")).as("%s", verification).isEqualTo("passed");
    }

    private Shard ledger() {
        return world.placement().orElseThrow().shards(ShardKinds.LEDGER).getFirst();
    }

    private Reply verify() {
        return world.client().await("PUT", "/v1/verifications/v", "{}");
    }

    /** The verification then takes as long as one of a real history. */
    private void slowTheReadsOf(Machine verifier) {
        world.wires().censorWith((from, to, packet) -> {
            Decoder in = new Decoder(packet);
            byte[] empty = new Encoder().number(in.number()).toBytes();
            while (from == verifier && in.remaining() > 0) {
                if (Message.read(in).type() == Message.Type.FETCH) {
                    time.afterMs(3000, () -> to.receive(from, packet));
                    return empty;
                }
            }
            return packet;
        });
    }
}
