package pay.tessaly.cluster.placement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Invariant;

/**
 * What turns one version of the placement into a later one. Its size doesn't grow with the cluster.
 *
 * @param members those that are new or different
 * @param shards those that are new or different
 */
public record Change(
        long fromVersion,
        long toVersion,
        boolean founded,
        List<Member> members,
        List<String> forgotten,
        List<Shard> shards,
        Map<String, String> settings)
        implements Encodable {
    public static Change between(Placement from, Placement to) {
        Map<String, String> settings = new TreeMap<>(to.settings());
        settings.entrySet().removeAll(from.settings().entrySet());
        from.settings().keySet().stream()
                .filter(name -> !to.settings().containsKey(name))
                .forEach(name -> settings.put(name, ""));
        return new Change(
                from.version(),
                to.version(),
                to.isFounded(),
                to.members().stream()
                        .filter(member -> !member.equals(from.member(member.name())))
                        .toList(),
                from.members().stream()
                        .map(Member::name)
                        .filter(name -> to.member(name) == null)
                        .toList(),
                to.shards().stream()
                        .filter(shard -> shard.id() >= from.shards().size() || !shard.equals(from.shard(shard.id())))
                        .toList(),
                settings);
    }

    public Placement applyTo(Placement from) {
        Invariant.check(from.version() == fromVersion, "a change is applied to the version that it was made from");
        Map<String, Member> nextMembers = new HashMap<>();
        from.members().forEach(member -> nextMembers.put(member.name(), member));
        members.forEach(member -> nextMembers.put(member.name(), member));
        forgotten.forEach(nextMembers::remove);
        List<Shard> nextShards = new ArrayList<>(from.shards());
        for (Shard shard : shards) {
            if (shard.id() < nextShards.size()) {
                nextShards.set(shard.id(), shard);
            } else {
                nextShards.add(shard);
            }
        }
        Map<String, String> nextSettings = new TreeMap<>(from.settings());
        nextSettings.putAll(settings);
        nextSettings.values().removeIf(String::isEmpty);
        return new Placement(from.clusterId(), toVersion, founded, nextMembers.values(), nextShards, nextSettings);
    }

    @Override
    public void write(Encoder out) {
        out.number(fromVersion)
                .number(toVersion)
                .flag(founded)
                .list(members, Member::write)
                .list(forgotten, (name, to) -> to.text(name))
                .list(shards, Shard::write);
        Placement.writeSettings(settings, out);
    }

    public static Change read(Decoder in) {
        return new Change(
                in.number(),
                in.number(),
                in.flag(),
                in.list(Member::read),
                in.list(Decoder::text),
                in.list(Shard::read),
                Placement.readSettings(in));
    }
}
