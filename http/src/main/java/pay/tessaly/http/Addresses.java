package pay.tessaly.http;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** What one client has seen of its server's addresses: which to dial first, and which gives nothing but errors. */
final class Addresses {
    /** Any good answer ends the streak, so a server that fails only some of its calls keeps its connections. */
    static final long ERRORS_FOR_NS = TimeUnit.SECONDS.toNanos(1);

    /** Those that have failed, latest last. They are tried after the others, in this order. */
    private final List<InetAddress> failed = new ArrayList<>();

    private final Map<InetAddress, Long> erringSinceNs = new HashMap<>();

    /** Takes a new look-up's answer, and returns it in the order to dial. */
    List<InetAddress> inOrder(List<InetAddress> found) {
        failed.retainAll(found);
        return found.stream().sorted(Comparator.comparingInt(failed::indexOf)).toList();
    }

    void passOver(InetAddress address) {
        failed.remove(address);
        failed.add(address);
    }

    /** Returns whether the address should be given up. It says so at most once in {@link #ERRORS_FOR_NS}. */
    boolean onStatus(InetAddress address, int status, long nowNs) {
        if (!isError(status)) {
            erringSinceNs.remove(address);
            return false;
        }
        if (nowNs - erringSinceNs.computeIfAbsent(address, _ -> nowNs) < ERRORS_FOR_NS) {
            return false;
        }
        erringSinceNs.remove(address);
        passOver(address);
        return true;
    }

    /** No answer, or what a load balancer says when it has nothing behind it or doesn't serve the name. */
    private static boolean isError(int status) {
        return status == 0 || status == 421 || status >= 500;
    }
}
