package pay.tessaly.gatewaysimulator.rules;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import pay.tessaly.http.Request;

/** The parameters of a request target. */
record Query(Map<String, List<String>> parameters) {
    static Query of(Request request) {
        try {
            return new Query(new QueryStringDecoder(request.target()).parameters());
        } catch (IllegalArgumentException e) {
            throw Refusal.badRequest("the query is not percent-encoded");
        }
    }

    static String path(Request request) {
        int query = request.target().indexOf('?');
        return query < 0 ? request.target() : request.target().substring(0, query);
    }

    String text(String name) {
        List<String> values = parameters.get(name);
        if (values == null) {
            throw Refusal.badRequest(name + " is missing from the query");
        }
        return values.getFirst();
    }

    long number(String name, long standard, long least, long most) {
        String text = parameters.containsKey(name) ? text(name) : Long.toString(standard);
        if (!text.matches("[0-9]{1,18}") || Long.parseLong(text) < least || Long.parseLong(text) > most) {
            throw Refusal.badRequest(name + " must be a whole number from " + least + " to " + most);
        }
        return Long.parseLong(text);
    }
}
