package pay.tessaly.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Routes by their paths' segments. One in braces stands for any, and is tried after those that are spelled out. */
final class RouteTree<R> {
    private final String segment;
    private final List<R> ending = new ArrayList<>();
    private final List<RouteTree<R>> spelled = new ArrayList<>();

    /** The {@link Target#initials} of those, so that a search reads no other branch. */
    private int[] initials = {};

    private @Nullable RouteTree<R> any;

    RouteTree() {
        this("");
    }

    private RouteTree(String segment) {
        this.segment = segment;
    }

    void add(String path, R route) {
        RouteTree<R> node = this;
        for (String each : path.split("/", -1)) {
            node = node.branch(each);
        }
        node.ending.add(route);
    }

    private RouteTree<R> branch(String next) {
        if (next.startsWith("{")) {
            any = any == null ? new RouteTree<>() : any;
            return any;
        }
        for (RouteTree<R> branch : spelled) {
            if (branch.segment.equals(next)) {
                return branch;
            }
        }
        spelled.add(new RouteTree<>(next));
        initials = spelled.stream()
                .mapToInt(each -> Target.initials(each.segment, 0, each.segment.length()))
                .toArray();
        return spelled.getLast();
    }

    List<R> all(Target target) {
        List<R> all = new ArrayList<>();
        find(target, route -> !all.add(route));
        return all;
    }

    /** The first route of this path that is wanted. */
    @Nullable
    R find(Target target, Predicate<R> isWanted) {
        return find(target, 0, isWanted);
    }

    private @Nullable R find(Target target, int depth, Predicate<R> isWanted) {
        if (depth == target.segmentCount()) {
            for (int i = 0; i < ending.size(); i++) {
                if (isWanted.test(ending.get(i))) {
                    return ending.get(i);
                }
            }
            return null;
        }
        R found = null;
        int wanted = target.initials(depth);
        for (int i = 0; i < initials.length && found == null; i++) {
            if (initials[i] == wanted && target.segmentIs(depth, spelled.get(i).segment)) {
                found = spelled.get(i).find(target, depth + 1, isWanted);
            }
        }
        return found != null || any == null ? found : any.find(target, depth + 1, isWanted);
    }
}
