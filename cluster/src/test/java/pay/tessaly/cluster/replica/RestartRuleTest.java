package pay.tessaly.cluster.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.RestartEvidence.Archive;
import pay.tessaly.cluster.replica.RestartEvidence.Consent;
import pay.tessaly.cluster.replica.RestartEvidence.Move;
import pay.tessaly.cluster.replica.RestartEvidence.Own;
import pay.tessaly.cluster.replica.RestartEvidence.Setting;
import pay.tessaly.cluster.store.FolderState;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.QuorumMark;

/**
 * Gives the rule every state that a short history can leave a group in, and checks each verdict against what really committed. Replica 0 is
 * the one that starts. A history is a write and then marks: each digit takes that replica one stage on, through leaving, out, returning and in.
 */
class RestartRuleTest {
    private enum Fate {
        RESTARTED,
        RUNNING,
        /** An old disk that nothing gives away. */
        SNAPSHOT,
        COPY,
        WIPED,
        DOWN,
        GIVEN_UP;

        boolean isIntact() {
            return this == RESTARTED || this == RUNNING;
        }

        boolean answers() {
            return this != DOWN && this != GIVEN_UP;
        }
    }

    /** @param entries how many its log has now. One that isn't intact may have acknowledged any. */
    private record Member(Fate fate, int entries) {}

    private final List<QuorumMark> marks = new ArrayList<>(List.of(QuorumMark.ALL_IN, QuorumMark.ALL_IN));
    private final Map<String, Long> verdicts = new TreeMap<>();
    private final List<Member> group = new ArrayList<>();
    private int replicas;
    private int committed;

    /** The peers from this one on appear in no mark, so their order doesn't matter. */
    private int firstAlike;

    @ParameterizedTest
    @CsvSource({"3,1111", "3,0000", "3,11112222", "3,11110000", "5,1111", "5,00", "5,1122"})
    void noMinorityOfOldDisksAndNoNumberOfCopiesLosesACommit(int size, String history) {
        replicas = size;
        firstAlike = history.chars().max().orElseThrow() - '0' + 1;
        history.chars().forEach(digit -> marks.add(advance(marks.getLast(), digit - '0')));
        for (committed = 1; committed < marks.size(); committed++) {
            explore(members(), 0);
        }
        System.out.println(size + " replicas, history " + history + ": " + verdicts);
        assertThat(verdicts).containsKeys("Start", "Wait", "Halt");
    }

    private static QuorumMark advance(QuorumMark mark, int replicaId) {
        QuorumMark.Absence absence = mark.absenceOf(replicaId);
        return absence == null
                ? mark.with(new QuorumMark.Absence(QuorumMark.Stage.LEAVING, replicaId, 1, at(1)))
                : mark.advancing(absence);
    }

    /** A log may have one entry that never committed. */
    private List<Member> members() {
        List<Member> all = new ArrayList<>();
        for (Fate fate : Fate.values()) {
            int most = fate.answers() && fate != Fate.WIPED ? Math.min(committed + 1, marks.size() - 1) : 0;
            IntStream.rangeClosed(Math.min(1, most), most).forEach(entries -> all.add(new Member(fate, entries)));
        }
        return all;
    }

    private void explore(List<Member> choices, int least) {
        if (group.size() == replicas) {
            check(Archive.NONE);
            check(Archive.SYNCHRONOUS);
            return;
        }
        for (int choice = group.size() > firstAlike ? least : 0; choice < choices.size(); choice++) {
            Member member = choices.get(choice);
            if (!group.isEmpty() || (member.fate.answers() && member.fate != Fate.RUNNING)) {
                group.add(member);
                if (isPossible() && isPromised()) {
                    explore(choices, choice);
                }
                group.removeLast();
            }
        }
    }

    /** Whether each commit can have been on a majority of the replicas that were in. */
    private boolean isPossible() {
        return IntStream.rangeClosed(1, committed)
                .allMatch(entry -> count(each -> !marks.get(entry).excludes(each) && mayHaveHad(each, entry))
                        >= Shard.majorityOf(replicas));
    }

    private boolean mayHaveHad(int replicaId, int entry) {
        return replicaId >= group.size()
                || !group.get(replicaId).fate.isIntact()
                || group.get(replicaId).entries >= entry;
    }

    /** Beside a snapshot, the rule promises nothing once most of the disks are lost or given up. */
    private boolean isPromised() {
        return !has(Fate.SNAPSHOT)
                || group.stream()
                                .filter(each -> !each.fate.isIntact() && each.fate != Fate.DOWN)
                                .count()
                        <= Shard.minorityOf(replicas);
    }

    private void check(Archive archive) {
        RestartEvidence evidence = evidence(archive);
        RestartVerdict verdict = RestartRule.decide(evidence);
        verdicts.merge(verdict.getClass().getSimpleName(), 1L, Long::sum);
        boolean starts = verdict instanceof RestartVerdict.Start;
        if (verdict instanceof RestartVerdict.Start start) {
            require(start.floor().max(evidence.own().last()).index() >= committed, "a commit is lost", evidence);
            require(start.term() >= evidence.furthest().index(), "it may vote twice in a term", evidence);
        }
        if (verdict instanceof RestartVerdict.Wait wait) {
            require(
                    wait.peers().stream().allMatch(peer -> fate(peer) == Fate.DOWN),
                    "it waits for a peer that is up",
                    evidence);
        }
        long sound = count(each -> fate(each).isIntact() || fate(each) == Fate.SNAPSHOT);
        if (!has(Fate.DOWN) && !has(Fate.GIVEN_UP) && sound >= Shard.majorityOf(replicas)) {
            require(starts, "a whole group with a sound majority doesn't start", evidence);
        }
        if (archive == Archive.NONE && has(Fate.DOWN) && !has(Fate.RUNNING)) {
            require(!starts, "after a crash of all, it starts without a peer", evidence);
        }
        if (archive == Archive.NONE && has(Fate.COPY) && has(Fate.GIVEN_UP) && !has(Fate.WIPED) && !has(Fate.DOWN)) {
            require(!starts || sound >= Shard.majorityOf(replicas), "a copy helps to give up a peer", evidence);
        }
        if (count(each -> fate(each) == Fate.COPY) == replicas) {
            require(!starts, "copies start by themselves", evidence);
        }
    }

    private void require(boolean holds, String otherwise, RestartEvidence evidence) {
        if (!holds) {
            throw new AssertionError("%s: %s committed, %s, %s"
                    .formatted(otherwise, committed, group, evidence.setting().archive()));
        }
    }

    /** A replica's term is the number of its entries, so a lost entry is a lost vote too. */
    private RestartEvidence evidence(Archive archive) {
        Map<Integer, Report> reports = new HashMap<>();
        for (int peer = 1; peer < replicas; peer++) {
            if (fate(peer).answers()) {
                reports.put(peer, report(group.get(peer)));
            }
        }
        Report own = report(group.getFirst());
        Set<Integer> abandoned = IntStream.range(0, replicas)
                .filter(each -> fate(each) == Fate.GIVEN_UP)
                .boxed()
                .collect(Collectors.toSet());
        return new RestartEvidence(
                0,
                replicas,
                new Own(
                        own.term(),
                        own.last(),
                        LogPosition.EMPTY,
                        own.mark(),
                        !own.damaged(),
                        false,
                        own.standing().folder()),
                reports,
                new Setting(true, false, Move.NONE, archive, Set.of()),
                new Consent(abandoned, null, false),
                archive == Archive.NONE ? LogPosition.EMPTY : at(committed));
    }

    private Report report(Member member) {
        var standing = new Report.Standing(
                member.fate == Fate.RUNNING,
                false,
                member.fate == Fate.COPY ? FolderState.COPY : FolderState.UNDOUBTED,
                at(Math.max(0, member.entries - 1)),
                false,
                0,
                false);
        return new Report(
                0, member.entries, at(member.entries), member.fate == Fate.WIPED, standing, marks.get(member.entries));
    }

    private static LogPosition at(int index) {
        return new LogPosition(index, index);
    }

    private Fate fate(int replicaId) {
        return group.get(replicaId).fate;
    }

    private boolean has(Fate fate) {
        return group.stream().anyMatch(member -> member.fate == fate);
    }

    private long count(IntPredicate test) {
        return IntStream.range(0, replicas).filter(test).count();
    }
}
