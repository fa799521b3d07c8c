package pay.tessaly.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.function.Consumer;
import pay.tessaly.cli.local.AdminClient;
import tools.jackson.databind.JsonNode;

/** Follows a list of the API from page to page. */
final class Pages {
    private Pages() {}

    /**
     * @param path has a query already
     * @return the cursor after the last item
     */
    static String forEach(AdminClient node, String path, String after, String field, Consumer<JsonNode> action)
            throws InterruptedException {
        String next = after;
        JsonNode page;
        do {
            page = node.require("GET", path + "&after=" + URLEncoder.encode(next, UTF_8), "");
            page.path(field).forEach(action);
            next = page.path("next").asString(next);
        } while (page.path("more").asBoolean());
        return next;
    }
}
