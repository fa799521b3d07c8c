package pay.tessaly.simulation.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/**
 * Damages the sealed segments of all replicas at once, while they run or just before they restart. Of some segments one node's whole
 * file is spared, and the others may be lost. Of the rest each block is spared on one node, and the table on none. Nothing here reads
 * through a node, so the nodes must find the damage themselves. In the end all must have the same files, and no second copy of their records.
 */
public final class SegmentDamage implements Scenario {
    /** The file's header and its table come before the blocks. */
    private static final int FIRST_BLOCK = 2;

    private final World world;
    private final Timeline time;

    /** Those that have been on every node. */
    private final Set<String> known = new TreeSet<>();

    public SegmentDamage(World world) {
        this.world = world;
        time = world.time();
        time.repeat(time.between(300, 2000), world::isFaulty, this::strike);
    }

    private void strike() {
        List<String> everywhere = filesOf(world.anyMachine()).stream()
                .filter(name -> world.machines().stream()
                        .allMatch(machine -> machine.disk().read(name) != null && isCheckpointed(machine, name)))
                .toList();
        known.addAll(everywhere);
        for (long left = time.between(1, 6); !everywhere.isEmpty() && left > 0; left--) {
            String name = time.any(everywhere);
            if (name.hashCode() % 3 == 0) {
                loseFiles(name, time.any(everywhere));
            } else {
                damagePart(name);
            }
        }
        if (time.chance(0.2)) {
            time.trace(() -> "FAULT all restart on their damage");
            world.machines().stream().filter(Machine::isUp).forEach(machine -> {
                machine.kill();
                machine.start();
            });
        }
    }

    /** A file that a copy from a peer has only begun with is no copy yet, since a restart deletes it. The index ends at the checkpoint. */
    private static boolean isCheckpointed(Machine machine, String name) {
        long to = Long.parseLong(name.substring(name.lastIndexOf('/') + 1).split("-", -1)[1]);
        return machine.disk().list(name.replaceAll("segments/.*", "index")).stream()
                .filter(run -> !run.contains("."))
                .anyMatch(run -> Long.parseLong(run.split("-", -1)[1]) >= to);
    }

    private List<String> filesOf(Machine machine) {
        return machine.disk().list("shards").stream()
                .map(shard -> "shards/" + shard + "/segments")
                .flatMap(folder -> machine.disk().list(folder).stream().map(file -> folder + '/' + file))
                .filter(name -> !name.endsWith(".new"))
                .toList();
    }

    private List<Machine> allBut(int spared) {
        List<Machine> victims = new ArrayList<>(world.machines());
        victims.remove(Math.floorMod(spared, victims.size()));
        return victims;
    }

    private void loseFiles(String name, String other) {
        for (Machine victim : allBut(name.hashCode() / 3)) {
            byte[] own = victim.disk().read(name);
            byte[] misplaced = victim.disk().read(other);
            time.trace(() -> "DAMAGE to all of " + name + " on " + victim);
            if (own != null && misplaced != null && time.chance(0.5)) {
                victim.disk().damage(name, 0, Arrays.copyOf(misplaced, own.length));
                time.count("misplaced segments", 1);
            } else {
                victim.disk().lose(name);
                time.count("lost segments", 1);
            }
        }
    }

    private void damagePart(String name) {
        byte[] intact = world.machines().stream()
                .filter(machine -> !machine.disk().isDamaged(name))
                .map(machine -> machine.disk().read(name))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(new byte[0]);
        List<Integer> ends = endsOfParts(intact);
        for (int part = 0; part < ends.size(); part++) {
            int from = part == 0 ? 0 : ends.get(part - 1);
            for (Machine victim : part < FIRST_BLOCK ? world.machines() : allBut(name.hashCode() + part)) {
                if (time.chance(0.4) && victim.disk().damage(name, from, wrong(intact, from, ends.get(part)))) {
                    time.trace(() -> "DAMAGE to " + name + " at " + from + " on " + victim);
                    time.count(part < FIRST_BLOCK ? "damaged tables of segments" : "damaged blocks", 1);
                }
            }
        }
    }

    /** Each part has a checksum, a length and its bytes. */
    private static List<Integer> endsOfParts(byte[] file) {
        List<Integer> ends = new ArrayList<>();
        try {
            for (Decoder in = new Decoder(file); in.remaining() > 0; ends.add(file.length - in.remaining())) {
                in.fixed32();
                in.nested();
            }
        } catch (MalformedException e) {
            throw new IllegalStateException("an undamaged segment can't be parsed", e);
        }
        return ends;
    }

    /** An unreadable sector, or one flipped bit. */
    private byte[] wrong(byte[] intact, int from, int to) {
        byte[] flipped = Arrays.copyOfRange(intact, from, to);
        flipped[time.random().nextInt(flipped.length)] ^=
                (byte) (1 << time.random().nextInt(Byte.SIZE));
        return time.chance(0.5) ? new byte[to - from] : flipped;
    }

    @Override
    public String unfinished() {
        for (String name : known) {
            byte[] first = world.machines().getFirst().disk().read(name);
            String[] bounds = name.substring(name.lastIndexOf('/') + 1).split("-", -1);
            int from = Integer.parseInt(bounds[0]);
            int length = Integer.parseInt(bounds[1]) - from;
            for (Machine machine : world.machines()) {
                if (first == null
                        || machine.disk().isDamaged(name)
                        || !Arrays.equals(first, machine.disk().read(name))) {
                    return name + " is missing or damaged, or isn't the same on " + machine;
                }
                byte[] left = machine.disk().read(name.replaceAll("segments/.*", "history"), from, length);
                if (!Arrays.equals(left, new byte[left.length])) {
                    return machine + " still has the records of " + name + " in its history's file";
                }
            }
        }
        return "";
    }

    @Override
    public void inspect() {
        time.count("segments on every node", known.size());
    }
}
