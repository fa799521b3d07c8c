package pay.tessaly.cli.remote;

import tools.jackson.databind.JsonNode;

/** What an empty list of stuck payments means. Early in an outage many wait, though none has for long enough. */
public final class NoneStuck {
    private NoneStuck() {}

    public static void tell(Remote remote, Output output, String noun, int forS, String... lists)
            throws InterruptedException {
        if (output.isJson()) {
            return;
        }
        long waiting = 0;
        int silent = 0;
        for (String list : lists) {
            JsonNode all = remote.get(list, Remote.fields("for_s", 0, "limit", 1));
            waiting += all.path("total").asLong();
            silent += all.path("silent_shards").asInt();
        }
        Output.OUT.printf(
                "No %s%s has waited for %d s or more.%s%n",
                noun,
                silent > 0 ? " on the shards that answered" : "",
                forS,
                waiting > 0 ? " Waiting for less: " + waiting + ", which --for 0 lists." : "");
    }
}
