package pay.tessaly.simulation.network;

import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.World;

/** A busy cluster that may still have nodes of 0.2 relays nothing, since they would drop the whole packet. */
public final class NoEarlyRelays implements Scenario {
    public NoEarlyRelays(World world) {
        Readers.start(world, world::isFaulty, _ -> {});
        world.wires().censorWith((from, _, packet) -> {
            if (Packets.messages(packet).stream().anyMatch(message -> message.type() == Message.Type.RELAY)) {
                world.time().fail(from + " relays before the upgrade", null);
            }
            return packet;
        });
    }
}
