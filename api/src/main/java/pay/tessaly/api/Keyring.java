package pay.tessaly.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Sha256;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.route.View;

/** Recognises keys on one reactor. It compares their hashes, or else all their bytes, so the timing gives no key away. */
public final class Keyring {
    private static final String SCHEME = "Bearer ";
    private static final Pattern STORED = Pattern.compile("(?i:bearer) tpk_[0-9a-f]{64}");

    private final View view;
    private final MessageDigest digest = Sha256.newDigest();
    private final ByteBuffer rootHash;
    private final Map<ByteBuffer, ApiKey> byHash = new HashMap<>();
    private @Nullable Placement loadedFrom;
    /** The last header that had a key. A connection's requests come together, so most need no hash. */
    private byte[] lastHeader = {};

    private @Nullable ApiKey lastKey;

    /** HTTP/2 gives the very same string again for a header that its connection has indexed. That tells nothing of its text. */
    private @Nullable String lastText;

    public Keyring(View view, String adminKey) {
        this.view = view;
        rootHash = hash(adminKey);
        byHash.put(rootHash, ApiKey.ROOT);
    }

    /** Whether the header has the form of a key that another node may just have made. */
    static boolean mayBeStored(@Nullable String header) {
        return header != null && STORED.matcher(header).matches();
    }

    /** The key in an Authorization header, in whatever state, or null if it is unknown. */
    @SuppressWarnings("ReferenceEquality")
    public @Nullable ApiKey find(@Nullable String header) {
        if (header == null) {
            return null;
        }
        Placement newest = view.settings().newest();
        if (newest != null && newest != loadedFrom) {
            load(newest);
        }
        if (lastKey != null && (header == lastText || MessageDigest.isEqual(header.getBytes(UTF_8), lastHeader))) {
            lastText = header;
            return lastKey;
        }
        ApiKey key = header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
                ? byHash.get(hash(header.substring(SCHEME.length())))
                : null;
        if (key != null) {
            lastHeader = header.getBytes(UTF_8);
            lastText = header;
            lastKey = key;
        }
        return key;
    }

    private void load(Placement placement) {
        loadedFrom = placement;
        lastKey = null;
        byHash.clear();
        for (ApiKey key : ApiKey.all(placement)) {
            byHash.put(ByteBuffer.wrap(HexFormat.of().parseHex(key.sha256())), key);
        }
        byHash.put(rootHash, ApiKey.ROOT);
    }

    private ByteBuffer hash(String key) {
        return ByteBuffer.wrap(digest.digest(key.getBytes(UTF_8)));
    }
}
