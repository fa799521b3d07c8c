# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Costs that grow with the cluster, and the relays and surveys that avoid them.
plant all-poll-the-reader growth reconcile/FeedSource 'shard != reader' false
plant survey-calls-all growth gather/ShardSurvey '<= MAX_DIRECT' '> 0'
plant relay-skips-rows feed-relays reconcile/FeedRelay 'sameFeed && afterSeq >= startSeq' sameFeed
plant page-skips-shards feed-relays api/FeedPager '!feed.endsAt(positions[asked.get(each)], ends.get(each))' 'each % 2 == 0'
