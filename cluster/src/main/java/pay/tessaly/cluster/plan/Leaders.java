package pay.tessaly.cluster.plan;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Shard;

/**
 * Evens out the preferred leaders of one kind. A node with too many may share no shard with one that has too few, so
 * leadership is passed along chains of nodes.
 */
final class Leaders {
    private record Pass(Member from, int shard, int toSlot) {}

    private final List<Shard> shards;
    private final Function<String, Member> members;
    private final Predicate<Member> mayLead;
    private final Tally tally = new Tally();
    private final Map<Member, Set<Integer>> led = new LinkedHashMap<>();

    private Leaders(List<Shard> shards, Function<String, Member> members, Predicate<Member> mayLead) {
        this.shards = new ArrayList<>(shards);
        this.members = members;
        this.mayLead = mayLead;
    }

    /** @param shards all of one kind, in the order of their indexes */
    static List<Shard> balance(List<Shard> shards, Function<String, Member> members, Predicate<Member> mayLead) {
        Leaders leaders = new Leaders(shards, members, mayLead);
        shards.forEach(shard -> leaders.count(shard, 1));
        shards.forEach(leaders::replaceIfUnfit);
        boolean improved = true;
        while (improved) {
            improved = leaders.relieveTheFullest();
        }
        return leaders.shards;
    }

    private void replaceIfUnfit(Shard shard) {
        if (!isFit(shard, shard.preferred())) {
            shard.succession().stream()
                    .filter(slot -> isFit(shard, slot))
                    .min(Comparator.comparingDouble(slot -> tally.costOfOneMore(at(shard, slot))))
                    // With every seat on a draining node, a move must still be able to get past the leader.
                    .or(() -> shard.succession().stream()
                            .filter(slot -> !isMoving(shard, slot))
                            .findFirst())
                    .ifPresent(slot -> prefer(shard.index(), slot));
        }
    }

    /** A search that fails rules out all that it reached, since the nodes after it are no fuller. */
    private boolean relieveTheFullest() {
        List<Member> fullestFirst = new ArrayList<>(led.keySet());
        fullestFirst.sort(Comparator.comparingDouble(tally::gainOfOneLess).reversed());
        Set<String> ruledOut = new HashSet<>();
        boolean improved = false;
        for (Member node : fullestFirst) {
            improved |= !ruledOut.contains(node.name()) && relieve(node, ruledOut);
        }
        return improved;
    }

    private boolean relieve(Member full, Set<String> ruledOut) {
        Map<String, Pass> reachedBy = new HashMap<>();
        ArrayDeque<Member> next = new ArrayDeque<>(List.of(full));
        while (!next.isEmpty()) {
            Member from = next.remove();
            for (int index : led.getOrDefault(from, Set.of())) {
                Shard shard = shards.get(index);
                for (int slot : shard.succession()) {
                    Member to = at(shard, slot);
                    if (to.name().equals(full.name())
                            || ruledOut.contains(to.name())
                            || !isFit(shard, slot)
                            || reachedBy.putIfAbsent(to.name(), new Pass(from, index, slot)) != null) {
                        continue;
                    }
                    if (tally.costOfOneMore(to) < tally.gainOfOneLess(full)) {
                        for (Pass pass = reachedBy.get(to.name());
                                pass != null;
                                pass = reachedBy.get(pass.from.name())) {
                            prefer(pass.shard, pass.toSlot);
                        }
                        return true;
                    }
                    next.add(to);
                }
            }
        }
        ruledOut.addAll(reachedBy.keySet());
        return false;
    }

    private boolean isFit(Shard shard, int slot) {
        return !isMoving(shard, slot) && mayLead.test(at(shard, slot));
    }

    private static boolean isMoving(Shard shard, int slot) {
        return shard.move() != null && shard.move().slot() == slot;
    }

    private void prefer(int index, int slot) {
        count(shards.get(index), -1);
        shards.set(index, shards.get(index).preferring(slot));
        count(shards.get(index), 1);
    }

    private void count(Shard shard, int change) {
        Member leader = at(shard, shard.preferred());
        tally.add(leader.name(), change);
        Set<Integer> own = led.computeIfAbsent(leader, _ -> new TreeSet<>());
        if (change > 0) {
            own.add(shard.index());
        } else {
            own.remove(shard.index());
        }
    }

    private Member at(Shard shard, int slot) {
        return members.apply(shard.node(slot));
    }
}
