package pay.tessaly.engine.split;

import pay.tessaly.cluster.route.Router;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.gateway.Briefing;
import pay.tessaly.engine.part.Stint;
import pay.tessaly.engine.query.Instruction;
import pay.tessaly.money.saga.Ownership;

/** What a leader knew of its calls before a split goes to the leaders of both sides. */
public record SplitBriefings(Router router, Leader leader, Ownership ownership) {
    /** Whether it is the parent's, and this child has yet to take over. */
    public boolean isEarly(Briefing briefing) {
        return briefing.lastEntry() == Stint.PARENTS_LAST_ENTRY && ownership.isFilling();
    }

    /** Sends it on to the child, if it is from the stint that ended with the split. */
    public void passOn(Briefing briefing) {
        if (briefing.lastEntry() < Stint.PARENTS_LAST_ENTRY && briefing.lastEntry() + 1 == leader.firstEntry()) {
            var forChild = new Briefing(Stint.PARENTS_LAST_ENTRY, briefing.notes());
            router.read(ownership.lastHeir(), new Instruction.Brief(forChild), 0, _ -> {});
        }
    }
}
