# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Costs that grow with the cluster, and the relays and surveys that avoid them.
plant all-poll-the-reader growth:1 reconcile/FeedSource 'shard != reader' false
plant survey-calls-all growth:1 gather/ShardSurvey '<= MAX_DIRECT' '> 0'
plant relay-skips-rows feed-relays:1 reconcile/FeedRelay 'sameFeed && afterSeq >= startSeq' sameFeed
plant page-skips-shards feed-relays:1 api/FeedPager '!feed.endsAt(positions[asked.get(each)], ends.get(each))' 'each % 2 == 0'
