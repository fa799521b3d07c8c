/** Spans of the requests whose callers have sampled them. No part of a trace is ever logged or replicated. */
package pay.tessaly.engine.trace;
