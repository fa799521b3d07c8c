package pay.tessaly.engine.gateway;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.HashRange;
import pay.tessaly.base.MalformedException;
import pay.tessaly.engine.json.Json;
import pay.tessaly.money.saga.OperationRef;

/**
 * Finds out whether what answers at one of a node's addresses is the cluster's gateway, and takes the node's key. A key
 * that is replayed at another gateway, or another account, moves money again.
 *
 * <p>The proof is the <em>mark</em>: the id in the first row of the settlement feed, which never changes. An adapter may number
 * its operations, so the first row that has a reference must be the same too, since no other account has that. Until something has
 * settled there is neither, and the address at which the gateway first answered stands in, along with one of the cluster's open holds
 * or captures. A call that was never answered may have made nothing, so it must be shown only if there is cause for doubt.
 * If none has ever answered, nothing was sent, so a mistyped address can be replaced.
 *
 * <p>A cluster may have only the mark on record, as after an upgrade from 0.3, or if no early row has a reference. A node then needs the
 * gateway to show one of the books' operations, or an operator's word, before it makes a call or puts the reference on record. What other
 * nodes see proves nothing.
 */
final class GatewayIdentity {
    /** One failure may be a lost packet, and would let a node with a wrong key become ready. */
    private static final int FAILURES_FOR_OUTAGE = 2;

    /** So are this many seconds of silence, however long a read may take. */
    private static final int SILENT_PROBES_FOR_OUTAGE = 8;

    /** A new address first leaves the founder's time to answer for any node that has it. */
    private static final int ANSWERS_BEFORE_CLAIM = 3;

    /** How many rows are searched for one with a reference. Fees and bank transfers have none. */
    static final int FIRST_ROWS = 100;

    static final String NO_REFERENCE = "none";

    /** What the cluster itself knows of its gateways. */
    record Books(
            BookedOperations captures,
            BookedOperations holds,
            Supplier<References> references,
            IntPredicate hasOtherKey) {}

    private final GatewaySettings clusterSettings;
    private final int place;
    private String address;

    /** The address is the whole cluster's, and no flag of this node's. */
    private boolean isDeclared;

    private boolean hasOwnKey;
    private boolean isOtherAccount;
    private final HttpSettlements feed;
    private final Books books;
    private final BiConsumer<String, String> configure;
    private final Runnable changed;

    private volatile boolean proved;
    private volatile boolean keySuspect;
    private volatile boolean isUnused;
    private @Nullable String provedMark;
    private @Nullable String provedReference;
    private String fault = "";
    private boolean asksBooks;

    /** Since this start, the gateway has shown one of the cluster's open holds, or the cluster has had none there. */
    private boolean hasShownHolds;

    private int lastStatus;
    private int probes;
    private int failures;
    private int answers;

    /**
     * @param configure sets one of the cluster's settings, unless another node has
     * @param changed runs when {@link #fault} or {@link #wasTried} may have
     */
    GatewayIdentity(
            GatewaySettings clusterSettings,
            int place,
            HttpGateway.Endpoint endpoint,
            String key,
            HttpSettlements.Timer timer,
            Books books,
            BiConsumer<String, String> configure,
            Runnable changed) {
        this.clusterSettings = clusterSettings;
        this.place = place;
        this.books = books;
        this.configure = configure;
        this.changed = changed;
        address = place < clusterSettings.addresses().size()
                ? clusterSettings.addresses().get(place)
                : "";
        feed = new HttpSettlements(
                (request, timeoutMs, then) -> endpoint.send(request, timeoutMs, response -> {
                    lastStatus = response.status();
                    then.accept(response);
                }),
                key,
                timer);
    }

    /** @param isVouched the node was running when the entry changed, and the request that changed it has compared the accounts */
    void follow(GatewayEntry entry, boolean isVouched) {
        isDeclared = !entry.url().isEmpty();
        hasOwnKey = !entry.sealedKey().isEmpty();
        address = isDeclared ? entry.url() : address;
        provedMark = null;
        keySuspect = true;
        fault = "";
        isOtherAccount = false;
        proved = isVouched;
        hasShownHolds = isVouched;
    }

    boolean isOtherAccount() {
        return isOtherAccount;
    }

    private String subject() {
        return (isDeclared ? "" : "--gateway ") + address;
    }

    /** Any thread may ask. */
    boolean isProved() {
        return proved;
    }

    /** Whether nothing has settled there, by its own word and the cluster's record. Any thread may ask. */
    boolean isUnused() {
        return isUnused;
    }

    /** A call got a 401. Any thread may say so. */
    void suspectKey() {
        keySuspect = true;
    }

    /** What is wrong with this node's address or key, or empty. An outage is no fault of the node's. */
    String fault() {
        return fault;
    }

    boolean wasTried() {
        return proved || !fault.isEmpty() || failures >= FAILURES_FOR_OUTAGE || probes >= SILENT_PROBES_FOR_OUTAGE;
    }

    /**
     * Called every second. Probes may overlap, so that a lost one doesn't hold every payment up.
     *
     * @param offers whether it is this node's turn to look for a setting that the cluster lacks
     */
    void attend(Map<String, String> settings, boolean offers) {
        String mark = settings.get(markSetting(place));
        String reference = settings.get(referenceSetting(place));
        boolean settled = mark == null
                ? !offers
                        && (isDeclared
                                || GatewaySettings.isSame(settings.getOrDefault(addressSetting(place), ""), address))
                : mark.equals(provedMark) && (reference == null ? !offers : reference.equals(provedReference));
        if (!proved || keySuspect || !fault.isEmpty() || !settled) {
            if (++probes == SILENT_PROBES_FOR_OUTAGE) {
                changed.run();
            }
            probe(settings, mark, reference);
        }
    }

    /** One request is enough to see what is on record. Anything else must be read with care, since it may go on record or stop the node. */
    private void probe(Map<String, String> settings, @Nullable String mark, @Nullable String reference) {
        Runnable readWithCare = () -> feed.read(0, FIRST_ROWS, rows -> onPage(rows, settings), _ -> onFailure());
        if (mark == null || reference == null) {
            readWithCare.run();
            return;
        }
        feed.peek(
                0,
                FIRST_ROWS,
                page -> {
                    List<Settlements.Row> rows = new ArrayList<>();
                    page.forEachRemaining(rows::add);
                    if (!rows.isEmpty()
                            && rows.getFirst().mark().equals(mark)
                            && firstReference(rows.getFirst(), rows.listIterator(1))
                                    .equals(reference)) {
                        onPage(rows.iterator(), settings);
                    } else {
                        readWithCare.run();
                    }
                },
                _ -> onFailure());
    }

    private void onPage(Iterator<Settlements.Row> rows, Map<String, String> settings) {
        String mark = settings.get(markSetting(place));
        String recorded = settings.get(referenceSetting(place));
        String first;
        String reference = "";
        try {
            Settlements.Row row = rows.hasNext() ? rows.next() : null;
            reference = row == null ? "" : firstReference(row, rows);
            first = row == null ? "" : row.mark();
        } catch (Settlements.Unfinished _) {
            onFailure();
            return;
        } catch (MalformedException _) {
            // A feed that can't be read gives no mark, and must not stop payments for that.
            if (mark != null) {
                onFailure();
                return;
            }
            first = "";
        }
        answers++;
        isUnused &= mark == null;
        keySuspect = false;
        if (mark == null) {
            if (isAtOwnAddress(settings)) {
                isUnused = first.isEmpty();
                judgeByHolds(first, reference);
            }
        } else if ((first.equals(mark) && (recorded == null || recorded.equals(reference)))
                || clusterSettings.mayStartEmpty()) {
            provedMark = mark;
            provedReference = recorded;
            if (recorded == null ? proved && reference.isEmpty() : proved || !recorded.equals(NO_REFERENCE)) {
                conclude("");
            } else {
                judgeByBooks(first, reference);
            }
        } else {
            conclude("%s has another settlement feed than the cluster's gateway; it could move money twice"
                    .formatted(subject()));
        }
    }

    private void judgeByBooks(String first, String reference) {
        String account = nameOf(first + ' ' + reference);
        Runnable ifShown = () -> accept(reference);
        // With nothing on the books, nothing tells two accounts apart, and none goes on record.
        requireShown(
                books.captures,
                account,
                ifShown,
                () -> requireShown(holdsToShow(first, reference), account, ifShown, () -> conclude("")));
    }

    private static String nameOf(String account) {
        return HexFormat.of().toHexDigits(HashRange.hash(account));
    }

    /** @param account the name by which an operator can confirm it instead */
    private void requireShown(BookedOperations booked, String account, Runnable ifShown, Runnable ifNoneIsBooked) {
        if (clusterSettings.mayStartEmpty() || clusterSettings.confirmed().contains(account)) {
            ifShown.run();
        } else if (!booked.canBeAsked()) {
            ifNoneIsBooked.run();
        } else if (!asksBooks) {
            asksBooks = true;
            booked.find(
                    place,
                    found -> {
                        asksBooks = false;
                        found.ifPresentOrElse(operation -> judgeBy(operation, account, ifShown), ifNoneIsBooked);
                    },
                    () -> {
                        asksBooks = false;
                        onFailure();
                    });
        }
    }

    private void judgeBy(BookedOperations.Operation own, String account, Runnable ifShown) {
        if (own.id().isEmpty()) {
            judgeBySearch(books.references.get().reference(own.ref()), account, ifShown);
            return;
        }
        feed.readReference(
                own.id(),
                shown -> {
                    if (shown.equals(books.references.get().reference(own.ref()))) {
                        ifShown.run();
                    } else {
                        conclude(("%s doesn't show the %s %s of checkout %s, so it may be another account, and could"
                                        + " move money twice; if its provider has only archived that, restart this node with"
                                        + " --confirm-gateway=%s")
                                .formatted(
                                        subject(),
                                        Json.name(own.ref().kind()),
                                        own.id(),
                                        own.ref().owner(),
                                        account));
                    }
                },
                this::onFailure);
    }

    private void judgeBySearch(String reference, String account, Runnable ifShown) {
        feed.search(
                reference,
                isShown -> {
                    if (isShown) {
                        ifShown.run();
                    } else {
                        conclude(
                                ("%s doesn't show the open call %s, and nothing else proves its account, so it may be another account;"
                                                + " if it is the same, restart this node with --confirm-gateway=%s")
                                        .formatted(subject(), reference, account));
                    }
                },
                this::onFailure);
    }

    private void accept(String reference) {
        if (!reference.isEmpty()) {
            configure.accept(referenceSetting(place), reference);
        }
        conclude("");
    }

    /** Names the first row with a reference by that and its place. It is empty while there may yet be one. */
    static String firstReference(Settlements.Row first, Iterator<Settlements.Row> rest) {
        Settlements.Row row = first;
        while (row.reference().isEmpty() && row.seq() < FIRST_ROWS && rest.hasNext()) {
            row = rest.next();
        }
        if (row.reference().isEmpty()) {
            return row.seq() < FIRST_ROWS ? "" : NO_REFERENCE;
        }
        return row.seq() + " " + row.reference();
    }

    /** If not, it has drawn the conclusion. */
    private boolean isAtOwnAddress(Map<String, String> settings) {
        String answeredAt = isDeclared ? address : settings.get(addressSetting(place));
        String expected = answeredAt == null ? clusterSettings.founded(settings).get(place) : answeredAt;
        if (!GatewaySettings.isSame(expected, address)) {
            if (answeredAt == null && answers >= ANSWERS_BEFORE_CLAIM) {
                configure.accept(addressSetting(place), address);
            }
            conclude("no payment has settled at %s yet, so nothing shows that --gateway %s is the same gateway"
                    .formatted(expected, address));
            return false;
        }
        if (answeredAt == null) {
            // Another node may be claiming its own address, so nothing is sent until the cluster has chosen.
            configure.accept(addressSetting(place), expected);
            hasShownHolds = true;
            fault = "";
            changed.run();
            return false;
        }
        return true;
    }

    private void judgeByHolds(String first, String reference) {
        Runnable pass = () -> {
            hasShownHolds |= books.holds.canBeAsked();
            if (!first.isEmpty()) {
                configure.accept(markSetting(place), first);
            }
            accept(reference);
        };
        if (hasShownHolds) {
            pass.run();
        } else {
            String account = nameOf(address);
            requireShown(
                    holdsToShow(first, reference),
                    account,
                    pass,
                    () -> requireShown(books.captures, account, pass, () -> {
                        if (isForeign(reference)) {
                            conclude(
                                    ("%s has a feed that begins with another's payment, so it may be another account; if it is the right one,"
                                                    + " restart this node with --confirm-gateway=%s")
                                            .formatted(subject(), account));
                        } else {
                            pass.run();
                        }
                    }));
        }
    }

    /** Leaves out an unanswered call, unless the key or the feed suggests another account, or a payout would be repeated on no evidence. */
    private BookedOperations holdsToShow(String first, String reference) {
        boolean isSuspect = isForeign(reference) || (!hasReference(reference) && books.hasOtherKey.test(place));
        return books.holds.only(own -> !own.id().isEmpty()
                || isSuspect
                || (first.isEmpty() && own.ref().kind() == OperationRef.Kind.PAYOUT));
    }

    private static boolean hasReference(String firstReference) {
        return !firstReference.isEmpty() && !firstReference.equals(NO_REFERENCE);
    }

    private boolean isForeign(String firstReference) {
        return hasReference(firstReference)
                && books.references.get().parse(firstReference.substring(firstReference.indexOf(' ') + 1)) == null;
    }

    private void conclude(String found) {
        fault = found;
        proved = found.isEmpty();
        isOtherAccount = !proved;
        changed.run();
    }

    private void onFailure() {
        if (lastStatus == 401) {
            fault = "the gateway at " + address + " refuses " + (hasOwnKey ? "its key" : "TPAY_GATEWAY_KEY");
        } else {
            failures++;
        }
        changed.run();
    }

    static String markSetting(int place) {
        return "gateway-mark/" + place;
    }

    static String referenceSetting(int place) {
        return "gateway-first-reference/" + place;
    }

    private static String addressSetting(int place) {
        return "gateway-answered-at/" + place;
    }
}
