package pay.tessaly.client;

import java.util.List;

/**
 * @param next where to go on, now or later. Save it together with the effects of these events
 * @param more whether to go on at once. A page can be empty although there is more
 */
public record EventPage(List<Event> events, String next, boolean more) {}
