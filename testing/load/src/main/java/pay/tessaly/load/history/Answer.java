package pay.tessaly.load.history;

/** What one answer said of a resource. A time that it left out is {@link RunClock#NEVER}. */
public record Answer(Status status, long version, Reason reason, long createdUs, long finishedUs) {}
