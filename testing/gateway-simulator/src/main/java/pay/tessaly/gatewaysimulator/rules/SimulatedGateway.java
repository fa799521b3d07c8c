package pay.tessaly.gatewaysimulator.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import pay.tessaly.gatewaysimulator.model.Breaches;
import pay.tessaly.gatewaysimulator.model.DumpPage;
import pay.tessaly.gatewaysimulator.model.GatewayStats;
import pay.tessaly.gatewaysimulator.model.Schedule;
import pay.tessaly.gatewaysimulator.model.Statement;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.http.Handler;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/**
 * A card gateway in memory. Each thread that serves it takes a {@link #handler} of its own. With one thread, the same
 * salt, seed and calls give the same answers.
 */
public final class SimulatedGateway {
    static final Response UNAUTHORIZED =
            new Refusal(401, "unauthorized", "Authorization must be Bearer and the gateway key").response();

    private static final String SECRET_PREFIX = "whsec_";
    private static final Response HEALTHY = new Response(200, Headers.JSON, "{}".getBytes(UTF_8));

    final Book book;
    final Profile profile;
    final TextIndex keys;

    /** They are kept for good, whatever becomes of {@link #keys}. */
    final TextIndex closedKeys;

    /** By reference, how many stored errors will yet make their operation. */
    final Map<String, Integer> uncompleted = new ConcurrentHashMap<>();

    final Counters counters = new Counters();
    final Mailboxes mailboxes = new Mailboxes();

    /** Null while it speaks the protocol. */
    volatile @Nullable Provider provider;

    private final long salt;
    private final byte[] authorization;
    private final SecretKeySpec webhookSecret;
    private final TokenBucket capacity = new TokenBucket();
    private volatile Conditions conditions = Conditions.INITIAL;
    private volatile Breaches breaches = Breaches.NONE;
    private volatile boolean checksKeys = true;
    private int workers;

    /**
     * It starts with {@link Weather#INSTANT}, seed 0, keys kept for 24 hours and no nodes to call back.
     *
     * @param salt makes its operation ids differ from those of any other gateway
     * @param stripes how many locks its tables have: 1 for a single thread, hundreds for a large run
     */
    public SimulatedGateway(String key, String webhookSecret, long salt, int stripes) {
        this.authorization = ("Bearer " + key).getBytes(UTF_8);
        this.webhookSecret = parseSecret(webhookSecret);
        this.salt = salt;
        this.book = new Book(salt, stripes);
        this.profile = new Profile(salt);
        this.keys = new TextIndex(stripes);
        this.closedKeys = new TextIndex(stripes);
    }

    /** Makes it speak a real provider's API in place of the protocol. Must come before any {@link #handler}. */
    public synchronized void playAs(Provider played) {
        provider = played;
        book.oneCapture = true;
        book.ids.rename(played.idPrefix());
    }

    /** Serves the payment protocol, the control API and {@code /healthz}, on the thread of these surroundings. */
    public synchronized Handler handler(Surroundings surroundings) {
        var worker = new Worker(this, surroundings, new Dice(conditions.seed(), workers++));
        var callbacks = new Callbacks(worker, webhookSecret);
        Dialect spoken = provider == null
                ? new OwnProtocol(worker, callbacks)
                : provider.dialect(new Backend(worker, callbacks));
        var payments = new PaymentApi(worker, spoken);
        var control = new ControlApi(worker, callbacks);
        var challenges = new Challenges(worker, callbacks);
        return (request, respond) -> {
            worker.dice().follow(conditions.seed());
            if (request.target().startsWith("/sim/")) {
                Response answer = control.answer(request);
                spoken.catchUp();
                respond.accept(answer);
            } else if (request.target().startsWith(Challenges.PREFIX)) {
                respond.accept(challenges.answer(request));
            } else if (request.target().equals("/healthz")) {
                respond.accept(HEALTHY);
            } else {
                payments.handle(request, respond);
            }
        };
    }

    public synchronized void schedule(Schedule schedule, long nowUs) {
        conditions = conditions.with(schedule, nowUs);
    }

    /** With the check off, every call runs as new, whatever its idempotency key. */
    public void checkKeys(boolean enabled) {
        checksKeys = enabled;
    }

    public void breach(Breaches from) {
        breaches = from;
        book.voidSparesChallenge = from.voidSparesChallenge();
    }

    /** Replaces what its profile says. */
    public void state(Statement statement) {
        profile.state(statement);
        book.oneCapture = statement.oneCapture() || provider != null;
        book.holdUs = 1000 * requireNonNullElse(statement.holdMs(), 0L);
    }

    public Statement statement() {
        return profile.statement();
    }

    public String account() {
        return profile.account();
    }

    /** It states the promised lifetime of keys, whatever it breaches. */
    Response statedProfile() {
        return profile.answer(conditions.keyTtlUs() / 1000);
    }

    /** The base URL under which it shows challenges to shoppers. */
    public void showChallengesAt(String address) {
        book.address = address;
    }

    Breaches breaches() {
        return breaches;
    }

    long keyTtlUs() {
        Long droppedMs = breaches.keyTtlMs();
        return droppedMs == null ? conditions.keyTtlUs() : Math.min(conditions.keyTtlUs(), droppedMs * 1000);
    }

    public GatewayStats stats() {
        return counters.snapshot(book.log.realCount());
    }

    /** A page of the true record, in the order of creation. Pages count from 0, which is the oldest that isn't forgotten. */
    public DumpPage dump(int number) {
        int page = Math.clamp((long) book.log.firstPage() + number, 0, Integer.MAX_VALUE - 1);
        boolean more = page + 1 < book.log.pages();
        return new DumpPage(
                book.log.page(page).stream()
                        .filter(Operation::isReal)
                        .map(book::describe)
                        .toList(),
                more);
    }

    /** Forgets what was settled before this time, with its keys and rows, so that a long sale takes no more memory than a short one. */
    boolean forgetBefore(long timeUs) {
        boolean hasForgotten = book.forgetBefore(timeUs);
        if (hasForgotten) {
            keys.retain(book.log::keeps);
        }
        return hasForgotten;
    }

    Conditions conditions() {
        return conditions;
    }

    boolean checksKeys() {
        return checksKeys;
    }

    boolean accepts(Request request) {
        String given = request.headers().get("authorization");
        return given != null && MessageDigest.isEqual(given.getBytes(UTF_8), authorization);
    }

    boolean hasCapacity(Weather weather, long nowUs) {
        return weather.capacityX() == null || capacity.take(nowUs, weather.capacityX() * conditions.callsPerS());
    }

    private static SecretKeySpec parseSecret(String secret) {
        if (!secret.matches(SECRET_PREFIX + "[A-Za-z0-9+/]{2,}={0,2}")) {
            throw new IllegalArgumentException("The webhook secret must be whsec_ followed by Base64");
        }
        return new SecretKeySpec(Base64.getDecoder().decode(secret.substring(SECRET_PREFIX.length())), "HmacSHA256");
    }

    public long salt() {
        return salt;
    }

    /** Writes its operations and keys. No thread may be serving it. */
    public void save(DataOutput out) throws IOException {
        book.save(out);
        keys.save(out);
        closedKeys.save(out);
        Provider played = provider;
        out.writeBoolean(played != null);
        if (played != null) {
            book.ids.saveNames(out);
            played.save(out);
        }
    }

    /** For a new gateway with the salt and stripes of the one that was saved. */
    public void load(DataInput in, int version, long nowUs) throws IOException {
        book.load(in, nowUs);
        keys.load(in);
        if (version > 1) {
            closedKeys.load(in);
        }
        Provider played = provider;
        if ((version > 2 && in.readBoolean()) != (played != null)) {
            throw new IOException("it was saved by a gateway that spoke another API");
        }
        if (played != null) {
            book.ids.loadNames(in);
            played.load(in);
        }
    }
}
