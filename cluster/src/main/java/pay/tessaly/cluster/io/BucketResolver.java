package pay.tessaly.cluster.io;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * Leads a bucket's client away from an address that gives nothing but errors, such as a load balancer with no store behind it.
 * The SDK would keep those connections, and dial the name's first address again.
 */
final class BucketResolver extends SystemDefaultDnsResolver implements ExecutionInterceptor {
    /** A pooled connection that has been idle for this long isn't used again. A NAT may have dropped it, which would cost a call its timeout. */
    static final Duration LONGEST_IDLE = Duration.ofSeconds(3);

    private static final long ERRORS_FOR_NS = Duration.ofSeconds(1).toNanos();

    /** The addresses that have been passed over, latest last. */
    private final List<InetAddress> failed = new ArrayList<>();

    private @Nullable InetAddress lastDialled;
    private boolean isErring;
    private long erringSinceNs;
    private long closesUntilNs = System.nanoTime();

    @Override
    public InetAddress[] resolve(String host) throws UnknownHostException {
        return inOrder(super.resolve(host));
    }

    private synchronized InetAddress[] inOrder(InetAddress[] found) {
        failed.retainAll(List.of(found));
        Arrays.sort(found, Comparator.comparingInt(failed::indexOf));
        lastDialled = found[0];
        return found;
    }

    /** The SDK can't empty its pool, but by the end of this each old connection has been closed after a call, or idle for too long. */
    @Override
    public synchronized SdkHttpRequest modifyHttpRequest(Context.ModifyHttpRequest call, ExecutionAttributes unused) {
        return System.nanoTime() - closesUntilNs < 0
                ? call.httpRequest().toBuilder()
                        .putHeader("Connection", "close")
                        .build()
                : call.httpRequest();
    }

    @Override
    public synchronized void afterExecution(Context.AfterExecution call, ExecutionAttributes unused) {
        isErring = false;
    }

    @Override
    public synchronized void onExecutionFailure(Context.FailedExecution call, ExecutionAttributes unused) {
        long nowNs = System.nanoTime();
        if (call.exception() instanceof AwsServiceException refusal && refusal.statusCode() < 500) {
            isErring = false;
        } else if (!isErring) {
            isErring = true;
            erringSinceNs = nowNs;
        } else if (nowNs - erringSinceNs >= ERRORS_FOR_NS) {
            erringSinceNs = nowNs;
            closesUntilNs = nowNs + LONGEST_IDLE.toNanos();
            // Until another has been dialled, further errors are still those of the old connections.
            if (lastDialled != null) {
                failed.remove(lastDialled);
                failed.add(lastDialled);
                lastDialled = null;
            }
        }
    }
}
