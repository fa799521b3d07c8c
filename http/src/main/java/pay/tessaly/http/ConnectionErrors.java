package pay.tessaly.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http2.Http2Exception;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why a connection ended. What a peer can cause at will stays below the default level. */
final class ConnectionErrors {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionErrors.class);

    private ConnectionErrors() {}

    static void log(Channel channel, Throwable error) {
        Throwable cause = error instanceof DecoderException && error.getCause() != null ? error.getCause() : error;
        if (cause instanceof IOException || cause instanceof Http2Exception || cause instanceof DecoderException) {
            LOG.debug("Closing the connection with {}: {}", channel.remoteAddress(), cause.toString());
        } else {
            LOG.error("Closing the connection with {}", channel.remoteAddress(), cause);
        }
    }
}
