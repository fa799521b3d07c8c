# Run the tests side by side, and keep few harnesses

**Problem.** `./test` ran one module after another and then the browser. With the tests of 0.3.0, it needed over nine minutes
to reach the first real process, of fifteen that CI allows. It only linted the black-box check.

All times are from one machine of 32 cores, crowded by other builds (load average 20 to 70).

| Tried | Result |
| --- | --- |
| Maven builds independent modules at once, so the simulation runs beside the real processes | All of Maven's part took 8 min 34 s |
| The browser runs beside Maven, on `./tpay`'s own build | Done after 107 s, while Maven is still compiling |
| The black-box scenario runs there too | Failed: its clients were late, and it left out 420 of 5,964 shoppers. Its limit stayed, and it runs last and alone, for about two minutes |

In that order `.ci/run` passed in 479 s, at a load average of about 25. The wrong guess was that compiling leaves enough cores idle for a check that keeps a schedule.

## Launchers and relays

- `LocalCluster` starts the clusters of `up`, `demo`, `bench`, the `*IT` classes and, through `up`, the browser's tests.
- `Relays` serves `bench` and, through `tpay relay`, the drills. Their own relay in JavaScript is gone.
- `testing/blackbox` keeps a launcher and a relay of its own, so that it shares no code with what it checks.
- `scripts/rig.sh` still starts its own nodes. Drills change a node's build, flags, environment and folder between starts, which
  `LocalCluster` could offer a shell only through a control protocol that is longer than the lines it would replace.
