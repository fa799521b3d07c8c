# shellcheck shell=bash
# Sourced by plant-bugs.sh.

plant trace-in-the-log traced:1 part/ShardLeader 'List<SpanContext> parents = Traced.take(command);' \
  'Decoder sent = command.fork(); List<SpanContext> parents = Traced.take(command);' 'plain::copyRest' 'sent::copyRest'
