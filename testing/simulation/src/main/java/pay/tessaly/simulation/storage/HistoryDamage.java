package pay.tessaly.simulation.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import pay.tessaly.base.Evicted;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.replica.Inspection;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/**
 * Damages the histories of all three replicas of a shard at once, while they run or just before they restart. Each
 * record is spared on one node, so in the end every replica must be whole again, and none may have been deleted.
 */
public final class HistoryDamage implements Scenario {
    private record Stored(int shard, long position, int length) {
        String file() {
            return "shards/" + shard + "/history";
        }
    }

    private final World world;
    private final Timeline time;
    private final List<Stored> records = new ArrayList<>();
    private final Map<Integer, Long> listedUpTo = new HashMap<>();

    public HistoryDamage(World world) {
        this.world = world;
        time = world.time();
        time.repeat(time.between(500, 3000), world::isFaulty, this::strike);
    }

    private void strike() {
        // Those that are listed now may not be durable yet.
        int known = records.size();
        world.placement().ifPresent(placement -> placement.shards().forEach(shard -> listNew(shard.id())));
        for (long left = time.between(1, 12); known > 0 && left > 0; left--) {
            damage(records.get(time.random().nextInt(known)));
        }
        if (time.chance(0.2)) {
            time.trace(() -> "FAULT all restart on their damage");
            world.machines().stream().filter(Machine::isUp).forEach(machine -> {
                machine.kill();
                machine.start();
            });
        }
    }

    private void listNew(int shard) {
        Inspection replica = world.anyMachine().inspect(shard);
        long from = listedUpTo.getOrDefault(shard, 0L);
        if (replica != null) {
            replica.history().scan(from, item -> {
                listedUpTo.put(shard, item.next());
                return records.add(new Stored(shard, item.position(), (int) (item.next() - item.position())));
            });
        }
    }

    private void damage(Stored record) {
        List<Machine> victims = new ArrayList<>(world.machines());
        Machine spared = victims.remove(Math.floorMod(record.hashCode(), victims.size()));
        Inspection kept = spared.inspect(record.shard);
        byte[] intact = bytesOf(spared, record);
        if (kept == null
                || kept.history().end() <= record.position
                || intact.length < record.length
                || !spared.disk().damage(record.file(), record.position, intact)) {
            return;
        }
        for (Machine victim : victims) {
            if (time.chance(0.8)
                    && victim.disk().damage(record.file(), record.position, wrong(victim, record, intact))) {
                time.trace(() -> "DAMAGE to " + record + " on " + victim);
                time.count("damaged records", 1);
            }
        }
    }

    /** Another record with its checksum intact, an unreadable sector, or one flipped bit. */
    private byte[] wrong(Machine victim, Stored record, byte[] intact) {
        List<Stored> alike = records.stream()
                .filter(other -> other.length == record.length && !other.equals(record))
                .toList();
        byte[] misplaced = alike.isEmpty() ? new byte[0] : bytesOf(victim, time.any(alike));
        if (misplaced.length == record.length && time.chance(0.6)) {
            time.count("misplaced records", 1);
            return misplaced;
        }
        if (time.chance(0.5)) {
            return new byte[record.length];
        }
        byte[] flipped = intact.clone();
        flipped[time.random().nextInt(flipped.length)] ^=
                (byte) (1 << time.random().nextInt(Byte.SIZE));
        return flipped;
    }

    private static byte[] bytesOf(Machine machine, Stored record) {
        byte[] file = machine.disk().read(record.file());
        return file == null || file.length < record.position + record.length
                ? new byte[0]
                : Arrays.copyOfRange(file, (int) record.position, (int) record.position + record.length);
    }

    @Override
    public String unfinished() {
        for (Machine machine : world.machines()) {
            for (int shard : listedUpTo.keySet()) {
                Inspection replica = machine.inspect(shard);
                try {
                    if (replica == null || !replica.history().scan(0, _ -> true)) {
                        return machine + " hasn't loaded shard " + shard;
                    }
                } catch (CorruptException | Evicted damage) {
                    return "on " + machine + ", " + damage.getMessage();
                }
            }
        }
        return "";
    }
}
