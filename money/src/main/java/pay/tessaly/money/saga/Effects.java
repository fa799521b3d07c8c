package pay.tessaly.money.saga;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects a command's effects. Nothing acts on them until it is wholly applied, and then only a shard's leader. */
public final class Effects {
    /** For a change that nobody need act on. */
    public static final Effects NONE = new Effects();

    private static final Effect QUEUED = new Effect.EntriesQueued();

    private record Accepted(Act act, String usualKey, boolean isToRepeat) {}

    private final ArrayDeque<Effect> collected = new ArrayDeque<>();
    private final ArrayDeque<Accepted> acts = new ArrayDeque<>();
    private boolean wanted = true;
    private boolean wasCarriedOut;

    /** A follower's are not, and so aren't kept. */
    public void setWanted(boolean areWanted) {
        wanted = areWanted;
    }

    /** If not, a call needn't be described, which would decode its saga's texts. */
    public boolean areWanted() {
        return wanted && this != NONE;
    }

    public void opened(GatewayCall call) {
        add(new Effect.CallOpened(call));
    }

    public void capturesOpened(Saga checkout) {
        add(new Effect.CapturesOpened(checkout));
    }

    public void settled(OperationRef ref) {
        add(new Effect.CallSettled(ref));
    }

    public void outdated(OperationRef ref) {
        add(new Effect.CallOutdated(ref));
    }

    public void changed(Saga saga) {
        add(new Effect.SagaChanged(saga));
    }

    public void restated(String key) {
        add(new Effect.SagaRestated(key));
    }

    public void queued() {
        if (collected.peekLast() != QUEUED) {
            add(QUEUED);
        }
    }

    /** A client's request has taken effect, and is no repeat. Every replica keeps these, for the shard's audit log. */
    public void accepted(Act act) {
        acceptedUnlessBy("", act);
    }

    /** For a step that a shop's own system takes by the million. If the order's key signs it alone, the order's record names who did it. */
    public void acceptedUnlessBy(String usualKey, Act act) {
        add(new Accepted(act, usualKey, true));
    }

    /** The request has failed for good, so its record mustn't tell an operator to repeat it after a restore. Since V0_8. */
    public void failed(Act act) {
        add(new Accepted(act, "", false));
    }

    private void add(Accepted accepted) {
        if (this != NONE) {
            acts.add(accepted);
            wasCarriedOut = true;
        }
    }

    /** A client's request has had its one effect, though it leaves no act here. */
    public void carriedOut() {
        wasCarriedOut = this != NONE;
    }

    /** Whether the last command was {@linkplain #accepted accepted} or {@linkplain #carriedOut carried out}. */
    public boolean takeWasCarriedOut() {
        boolean was = wasCarriedOut;
        wasCarriedOut = false;
        return was;
    }

    /**
     * @param signer of the command. It did each act that names nobody itself
     * @param request the command's, for each act that has none of its own
     */
    public @Nullable Act nextAct(Requester signer, String request) {
        for (Accepted next = acts.poll(); next != null; next = acts.poll()) {
            Act act = next.isToRepeat && next.act.request().isEmpty() ? next.act.askedAs(request) : next.act;
            if (!act.requester().key().isEmpty()) {
                return act;
            }
            if (!signer.key().equals(next.usualKey) || !signer.actor().isEmpty()) {
                return act.by(signer);
            }
        }
        return null;
    }

    public void upgraded() {
        add(new Effect.Upgraded());
    }

    public void idsMoved(boolean tookOver) {
        add(new Effect.IdsMoved(tookOver));
    }

    private void add(Effect effect) {
        if (areWanted()) {
            collected.add(effect);
        }
    }

    /** Hands them over in order, and forgets them. */
    public void drain(Consumer<Effect> action) {
        while (!collected.isEmpty()) {
            action.accept(collected.remove());
        }
    }
}
