# new-metric-shifts-the-others

**Found by** a model-run rolling upgrade from 0.6.0 on real processes, before the release. **Fixed.**

**How it showed.** An upgraded node logged that its peers' messages were malformed, and dropped their figures for the overview.

**Cause.** Metrics are sent by their number, and a new one had been added in the middle of the list. The simulation can't see
that, since its older nodes share the list.

**Fix.** New metrics come last, and are sent only once every node knows them.

**Test.** `ReadingsTest`.
