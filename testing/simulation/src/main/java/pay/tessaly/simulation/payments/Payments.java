package pay.tessaly.simulation.payments;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.simulation.check.BooksBalance;
import pay.tessaly.simulation.check.LedgerMatchesOutcomes;
import pay.tessaly.simulation.check.MoneyMovesOnce;
import pay.tessaly.simulation.check.PayoutsAreCovered;
import pay.tessaly.simulation.check.ReadsMoveForward;
import pay.tessaly.simulation.check.RefusalsSaveNothing;
import pay.tessaly.simulation.check.SavedWorkSurvives;
import pay.tessaly.simulation.record.Evidence;
import pay.tessaly.simulation.record.JournalReader;
import pay.tessaly.simulation.record.Resource;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** Payment traffic and reads, and the checks of the five promises on what they saw. */
public final class Payments implements Scenario {
    private static final List<Consumer<Evidence>> CHECKS = List.of(
            SavedWorkSurvives::check,
            MoneyMovesOnce::check,
            BooksBalance::check,
            LedgerMatchesOutcomes::check,
            ReadsMoveForward::check,
            RefusalsSaveNothing::check,
            PayoutsAreCovered::check);

    private static final List<String> ACCOUNTS = Stream.concat(
                    Stream.of("gateway:clearing", "platform:fees", "platform:tax", "platform:refunds_due"),
                    Shoppers.SELLERS.stream().map(seller -> "seller:" + seller + ":payable"))
            .toList();

    private final World world;
    private final Timeline time;
    private final Set<String> failedLate;
    private final Shoppers shoppers;
    private final JournalReader follower;
    private final List<Reply> balanceReads = new ArrayList<>();
    private final List<Reply> finalBalances = new ArrayList<>();
    private final List<Reply> trialBalances = new ArrayList<>();
    private List<JsonNode> journal = List.of();
    private List<JsonNode> followedJournal = List.of();

    private boolean lookedForStragglers;

    public Payments(World world, long meanGapMs) {
        this(world, meanGapMs, Set.of());
    }

    /** @param failedLate is filled, by the scenario that causes them, with the ids of operations that fail after succeeding */
    public Payments(World world, long meanGapMs, Set<String> failedLate) {
        this.failedLate = failedLate;
        this.world = world;
        time = world.time();
        shoppers = new Shoppers(world);
        follower = new JournalReader(world);
        time.repeat(meanGapMs, world::isFaulty, shoppers::act);
        time.repeat(
                2 * meanGapMs,
                world::isFaulty,
                () -> read(account(time.any(ACCOUNTS), time.any(Shoppers.CURRENCIES)), balanceReads));
        time.repeat(2000, world::isFaulty, () -> read("/v1/trial-balance", trialBalances));
        time.repeat(1000, world::isFaulty, follower::readOn);
    }

    private static String account(String name, String currency) {
        return "/v1/accounts/" + name + "?currency=" + currency;
    }

    private void read(String target, List<Reply> successes) {
        world.client().call("GET", target, "", reply -> {
            Violation.unless(reply.isSuccess() || reply.isRetriable(), "a read failed: %s", reply);
            if (reply.isSuccess()) {
                successes.add(reply);
            }
        });
    }

    @Override
    public void heal() {
        shoppers.follow(resource -> resource.ending().isEmpty());
    }

    /** A write whose client gave up may still be saved by a copy that was held up, so those are looked for again. */
    @Override
    public String unfinished() {
        if (!lookedForStragglers
                && world.wires().isQuiet()
                && !shoppers.isWaitingForAnswers()
                && shoppers.open().isEmpty()) {
            lookedForStragglers = true;
            heal();
        }
        if (!shoppers.open().isEmpty()) {
            Resource first = shoppers.open().iterator().next();
            return first + " isn't final";
        }
        return lookedForStragglers ? "" : "calls are still under way";
    }

    @Override
    public void inspect() {
        world.time().passUntil(world::isReady, 60_000);
        shoppers.follow(_ -> true);
        Violation.unless(
                time.passUntil(shoppers.open()::isEmpty, 60_000), "%s can't be read again: %s", shoppers.open(), world);
        followedJournal = follower.readToEnd();
        journal = new JournalReader(world).readToEnd();
        ACCOUNTS.forEach(name -> finalBalances.add(world.client().await("GET", account(name, "USD"), "")));
        trialBalances.add(world.client().await("GET", "/v1/trial-balance", ""));
    }

    @Override
    public void audit() {
        List<OperationRecord> operations = world.gateway().operations();
        Evidence evidence = new Evidence(
                shoppers.resources(),
                balanceReads,
                finalBalances,
                trialBalances,
                journal,
                followedJournal,
                operations,
                failedLate);
        CHECKS.forEach(check -> check.accept(evidence));

        evidence.resources()
                .forEach(resource -> time.count(
                        resource.wish().kind() + " "
                                + (resource.outcome().isEmpty() ? "never saved" : resource.outcome()),
                        1));
    }
}
