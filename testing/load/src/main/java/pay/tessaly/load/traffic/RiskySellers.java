package pay.tessaly.load.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import pay.tessaly.http.Response;
import pay.tessaly.load.history.Promise;
import tools.jackson.databind.JsonNode;

/**
 * A worker's sellers who get a reserve, fall into debt and leave it, at the hands of a clerk with an allowance. Each has one story
 * with known balances, which are checked here, and known entries, which the audit checks. Their orders need no card, and so leave the
 * gateway's records alone.
 */
final class RiskySellers {
    private static final long PAUSE_MS = 500;

    /** It is sent again until its answer is the expected one. A {@code {approval}} in its path is the story's own. */
    private record Step(boolean byClerk, String method, String path, String body, Predicate<JsonNode> isDone) {}

    private final Stage stage;
    private final Client client;
    private final ArrayDeque<Runnable> awaitingKey = new ArrayDeque<>();
    private String clerk = "";
    private @Nullable String clerksKey;

    RiskySellers(Stage stage, Client client) {
        this.stage = stage;
        this.client = client;
    }

    /** The stories are spread evenly over the checkouts. */
    void keepPace(int arrival) {
        long sellers = stage.workload().client().marketplace().riskySellers();
        int checkouts = stage.plan().checkouts();
        if ((arrival + 1) * sellers / checkouts > arrival * sellers / checkouts) {
            String seller = stage.plan().ids().riskySeller(arrival);
            stage.history().riskySellers().add(seller);
            Runnable story = () -> new Story(stepsOf(seller).iterator()).goOn();
            if (clerksKey != null) {
                story.run();
            } else {
                awaitingKey.add(story);
                if (awaitingKey.size() == 1) {
                    makeKey(seller, 0, stage.workload().pass().dueUs(stage.nowUs()));
                }
            }
        }
    }

    /** A key whose answer is lost can't be read again, so each try has a new name. */
    private void makeKey(String prefix, int tries, long dueUs) {
        clerk = prefix + '-' + tries;
        String body = "{'name':'%s','scope':'finance','daily_amount':{'USD':1000000},'approval_above':{'USD':100}}"
                .formatted(clerk);
        client.administer("POST", "/v1/keys", json(body), response -> {
            if (response.status() / 100 == 2) {
                clerksKey =
                        Json.MAPPER.readTree(response.body()).required("key").asString();
                awaitingKey.forEach(Runnable::run);
                awaitingKey.clear();
            } else {
                tryAgain("POST /v1/keys", response, dueUs, () -> makeKey(prefix, tries + 1, dueUs));
            }
        });
    }

    void revokeKey() {
        if (clerksKey != null) {
            client.administer("DELETE", "/v1/keys/" + clerk, new byte[0], _ -> {});
        }
    }

    private List<Step> stepsOf(String seller) {
        String own = "/v1/sellers/" + seller;
        String order = "/v1/checkouts/" + seller;
        String sale =
                "{'shopper':'u','currency':'USD','legs':[{'seller':'%s','amount':1000,'funding':[{'source':'risk','amount':1000}]}]}"
                        .formatted(seller);
        String fine =
                "{'currency':'USD','amount':900,'debit':'seller:%s:payable','credit':'platform:adjustments','reason':'a fine'}"
                        .formatted(seller);
        String debt = "{'currency':'USD','amount':%d,'reason':'as agreed'}";
        return List.of(
                new Step(
                        false,
                        "PUT",
                        own + "/settings",
                        "{'reserve':{'bps':2000,'hold_s':86400}}",
                        has("version", "1")),
                new Step(false, "PUT", order + "?wait=5", sale, has("status", "completed")),
                balances(own, 800, 200),
                new Step(
                        false,
                        "PUT",
                        order + "/refunds/r?wait=5",
                        "{'seller':'%s','amount':100}".formatted(seller),
                        has("status", "succeeded")),
                balances(own, 800, 100),
                new Step(true, "PUT", own + "/adjustments/a", fine, has("code", "awaiting_approval")),
                new Step(true, "POST", "/v1/approvals/{approval}/approve", "", has("code", "own_request")),
                balances(own, 800, 100),
                new Step(false, "POST", "/v1/approvals/{approval}/approve", "", has("status", "completed")),
                new Step(true, "PUT", own + "/repayments/r", debt.formatted(60), has("kind", "debt_repaid")),
                new Step(true, "PUT", own + "/write-offs/w", debt.formatted(40), has("kind", "debt_written_off")),
                balances(own, 0, 100),
                new Step(false, "PUT", own + "/settings", "{'if_version':1}", has("version", "2")),
                balances(own, 100, 0));
    }

    private static Step balances(String seller, long payable, long reserve) {
        Predicate<JsonNode> fit = has("payable", "" + payable).and(has("reserve", "" + reserve));
        return new Step(false, "GET", seller + "/balances", "", answer -> fit.test(answer.at("/balances/0")));
    }

    private static Predicate<JsonNode> has(String field, String value) {
        return answer -> answer.path(field).asString("").equals(value);
    }

    private static byte[] json(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }

    private void tryAgain(String call, Response response, long dueUs, Runnable again) {
        if (stage.nowUs() < dueUs) {
            client.later(PAUSE_MS, again);
        } else {
            stage.history().findings().broken(Promise.IN_TIME, call + " still got " + Client.quote(response));
        }
    }

    private final class Story {
        private final Iterator<Step> steps;
        private String approval = "";

        Story(Iterator<Step> steps) {
            this.steps = steps;
        }

        void goOn() {
            if (steps.hasNext()) {
                send(steps.next(), stage.workload().pass().dueUs(stage.nowUs()));
            }
        }

        private void send(Step step, long dueUs) {
            String target = step.path.replace("{approval}", approval);
            client.sendAs(step.byClerk ? clerksKey : null, step.method, target, json(step.body), response -> {
                JsonNode answer =
                        Json.MAPPER.readTree(response.bodyText().startsWith("{") ? response.bodyText() : "{}");
                if (step.isDone.test(answer)) {
                    approval = answer.path("approval").asString(approval);
                    goOn();
                } else {
                    tryAgain(step.method + ' ' + target, response, dueUs, () -> send(step, dueUs));
                }
            });
        }
    }
}
