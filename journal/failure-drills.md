# The drills of 0.1.0 to 0.2.2

These are [drills](README.md#reading-older-entries) from before 0.3. [Their results](figures-0.2.2.md#drills) are with the other figures of 0.2.2.

## 0.1.0

- `failover` at 22,000 (`CORES=4 RAMP_S=15 WARM_S=25 HOLD_S=24`). At `16e8cca`+ the slowest writes took 1,478, 1,372 and 1,865 ms,
  and 85% were accepted when the killed node returned. At `af03d8c`: 1,418, 1,239 and 1,181 ms, and 99.5%. Other speed work came between.
- `no-directory` accepted 59% on cold nodes at 4,000 (`16e8cca`+), and 100% at 3,000 (`af03d8c`+). `no-ledger`, `two-down` and both
  `zone` runs are from `16e8cca`, and all but the 100 nodes are +. `two-down` had a clean audit once the dead node was back, so the
  earlier failure was only unavailability. It was still refusing half of its load when that ended, 15 s later.
- 100 processes (`NODES=100 ZONES=10 NODE_CPUS=28 TOOL_CPUS=28-31`) accepted 99.8% of 1,000 a second with no change to the code, so the
  [48% at first](cluster-sizes.md#100-processes) came from the shared CPUs. Each used 26% of a core for 10 checkouts a second, nearly all in its lane. We didn't profile that.

## 0.2.1

All drills ran again, since small nodes had been given new settings. The settings are those above and in [Rolling restart](rolling-restart.md) and [Reshaping](reshaping.md), with these differences. Some ran at 36ee90d or 356dcff. `no-directory`, `no-ledger`, `two-down` and the 9 nodes' `zone` had the default settings, and ran beside each other or
five simulations. The second run of 3 nodes ran beside another drill, with 3 s stolen by the host where the first had 75.
Four drills also ran before the last change: `failover` accepted 99.1% with a slowest write of 1.4 s, `no-directory` 100%, and `two-down` 19%;
`no-ledger` and `two-down` were all final after 16 and 23 s. The curve was 13,300, 25,100, 53,100 and 61,400. Two drills showed faults: [a drain](busy-handover.md) and [a restart](rolling-restart.md).

## 0.2.2

They ran on 46dc2d6 with the settings given above for 0.2.1. `reshape`, `restart` and `failover` had the machine to themselves, and so did the runs of 12 nodes or more. The others ran beside other drills.

The independent checker's `faults.json` with 12 nodes **failed once**, with 80% accepted from 15 to 20 s and a clean audit. We had given the nodes and the checker 12 CPUs, beside three power-cut clusters and seven simulations,
and submits timed out from the first second, before any fault. A review found that the door's limits weren't reached. The same seed, alone on the machine, accepted 100%.
On e1a6e79, 12 cold nodes were slower in their first 12 s than in one run of 0.2.1 (medians of 339 to 917 ms against 48 to 360). That wasn't compared in turn.
