package pay.tessaly.simulation.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;

/**
 * The searches that a leader may make for another shard's references. It tests the search with the last operation of the feed's
 * tail, which it has fetched in the same term. It goes back a row only after it has read the later one by its id.
 */
final class Canaries implements CardGateway.Exchanges {
    private static final Pattern TAIL = Pattern.compile("/v1/settlements\\?after=[0-9]+&limit=8");
    private static final Pattern OPERATION_ROW =
            Pattern.compile("^[0-9]+,([^,]*),(?:capture|refund|payout),([^,:]+:\\w:[^,]+),", Pattern.MULTILINE);
    private static final String READ = "/v1/operations/";

    /** One node's time as the leader of one shard. */
    record Term(int shard, int number) {}

    /** @param laterIds of the tail's operations that come after it */
    private record Permit(Set<Term> terms, List<String> laterIds) {}

    private record OfMachine(Machine machine, String name) {}

    private final Function<Machine, Set<Term>> termsOf;
    private final IdentityHashMap<Request, Set<Term>> tailsAsked = new IdentityHashMap<>();
    private final Map<OfMachine, Set<Permit>> permits = new HashMap<>();
    private final Set<OfMachine> idsRead = new HashSet<>();

    /** @param termsOf those in which a node leads now, undeposed */
    Canaries(Function<Machine, Set<Term>> termsOf) {
        this.termsOf = termsOf;
    }

    boolean allows(Machine caller, Request request) {
        String reference = request.target().substring(request.target().indexOf('=') + 1);
        Set<Term> terms = termsOf.apply(caller);
        return request.method().equals("GET")
                && permits.getOrDefault(new OfMachine(caller, reference), Set.of()).stream()
                        .anyMatch(permit -> permit.terms.stream().anyMatch(terms::contains)
                                && permit.laterIds.stream()
                                        .allMatch(id -> idsRead.contains(new OfMachine(caller, id))));
    }

    @Override
    public void asked(Machine caller, Request request) {}

    void started(Machine caller, Request request) {
        if (TAIL.matcher(request.target()).matches()) {
            tailsAsked.put(request, termsOf.apply(caller));
        } else if (request.target().startsWith(READ)) {
            idsRead.add(new OfMachine(caller, request.target().substring(READ.length())));
        }
    }

    @Override
    public void answered(Machine caller, Request request, Response response) {
        Set<Term> terms = tailsAsked.remove(request);
        if (terms == null) {
            return;
        }
        List<String> laterIds = new ArrayList<>();
        for (MatchResult row :
                OPERATION_ROW.matcher(response.bodyText()).results().toList().reversed()) {
            permits.computeIfAbsent(new OfMachine(caller, row.group(2)), _ -> new HashSet<>())
                    .add(new Permit(terms, List.copyOf(laterIds)));
            laterIds.add(row.group(1));
        }
    }
}
