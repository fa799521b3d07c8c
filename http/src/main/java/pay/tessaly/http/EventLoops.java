package pay.tessaly.http;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;

/** Makes the event loops that servers and clients run on. */
public final class EventLoops {
    static final long NAP = 1000L * Integer.getInteger("nap", 0);

    private EventLoops() {}

    public static EventLoopGroup create(String name, int threads) {
        return new MultiThreadIoEventLoopGroup(
                threads,
                new DefaultThreadFactory(name),
                NAP == 0
                        ? EpollIoHandler.newFactory()
                        : executor -> {
                            io.netty.channel.IoHandler inner =
                                    EpollIoHandler.newFactory().newHandler(executor);
                            return new io.netty.channel.IoHandler() {
                                long last;

                                public void initialize() {
                                    inner.initialize();
                                }

                                public int run(io.netty.channel.IoHandlerContext c) {
                                    long left = last + NAP - System.nanoTime();
                                    if (left > 50_000 && c.canBlock())
                                        java.util.concurrent.locks.LockSupport.parkNanos(left);
                                    last = System.nanoTime();
                                    return inner.run(c);
                                }

                                public void prepareToDestroy() {
                                    inner.prepareToDestroy();
                                }

                                public void destroy() {
                                    inner.destroy();
                                }

                                public io.netty.channel.IoRegistration register(io.netty.channel.IoHandle h)
                                        throws Exception {
                                    return inner.register(h);
                                }

                                public void wakeup() {
                                    inner.wakeup();
                                }

                                public boolean isCompatible(Class<? extends io.netty.channel.IoHandle> t) {
                                    return inner.isCompatible(t);
                                }
                            };
                        });
    }
}
