# capped-feed-falls-behind

**Found by** fresh seeds of `careless-feed-reconcile`: 810001, 810004, 810015, 810017 and 810018 on 0.5.0.

**How it showed.** Late failures weren't booked within a minute. A reversal whose capture had failed was declined again and again, so its checkout missed the minute too. It looked like a lost failure, but the reader had not reached its row.

**Cause.** A page costs two round trips, and a spoiled row more. With a cap of 2 or 7 rows, one reader made about 5 to 10 rows a second.

**Fix.** `ReadLanes` reads 4, and then 16, stretches of 32 rows side by side, once a read has ended early with few rows. They are joined up to the first that isn't full. A read that takes 15 s may have met a rate limit, and goes back to one lane.

**Cost.** A feed that is capped or spoiled gets up to 16 requests at once for a page. A sound one is read as before.

**Test.** `ReadLanesTest`, and those seeds.
