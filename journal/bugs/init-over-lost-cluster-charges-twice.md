# init-over-lost-cluster-charges-twice

**Found by** a model-run test that followed the runbook after every disk was lost. **Fixed.**

**How it showed.** Empty nodes said that a new cluster needs `init`. That passed over the lost cluster's archive and gateway account, and a
repeated order was charged again, since keys hold the cluster's name.

**Cause.** Nothing looked for an earlier cluster.

**Fix.** Before it founds, the node lists the top of the store that `--archive` names, and reads each gateway's feed (`EarlierClusters`). Another
cluster's folder, or a row whose reference has a cluster's form, brings 409 `earlier_cluster` until the operator adds `--ignore-earlier-cluster`. An empty node
names `tpay restore` first.

| Question | Choice | Why |
| --- | --- | --- |
| How much of the feed? | The first and last 10,000 rows, with the end found by doubling and halving | A billion rows take about 60 requests, where reading all takes a million. A shared account has others' rows first, and a lost cluster's last |
| A store that can't be listed | Nothing is founded | The cluster used to be founded first. A second `init` would then have found it existing, and looked at nothing |
| A feed that is silent for 15 s | Nothing is founded | At first `init` only warned, so that a cluster could be set up before its adapter. But a disaster may take the adapter down too, and a script reads no warning. Reads overlap, so one lost request doesn't count as silence |
| A row whose reference can't be read | Nothing is founded | At first it passed for another shop's. A model-run test then founded a cluster over a lost one, beside an adapter that cut its answers short |
| `archive enable` beside another cluster | Allowed | Clusters may share a store, and this one has made its payments already |

The feed shows nothing of a cluster that only ever placed holds, and an order of that one wasn't charged.

**Test.** `EarlierClusterTest`.
