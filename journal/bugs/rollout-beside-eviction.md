# `helm upgrade` took a second pod while one was down

**State:** fixed.

**Found by** an independent test on a real API server, `rollout_beside_eviction`.

**How it showed.** With pod 0 of each set evicted, a new tag at once deleted another node, coordinator and member.

**The cause.** A StatefulSet's rolling update ignores budgets, and with `Parallel` it waits only for pods of higher numbers.

**The fix.** The sets are `OnDelete`, and `deploy/chart/roll` evicts each outdated pod. Upgrades and drains then draw on one budget, which the API server checks atomically.

`OrderedReady` would never start, since the first pod is not ready without the others, and it cannot be changed on an existing set. `maxUnavailable` needs a feature gate that is off. A hook that runs the script would need a second image, and rights over pods.

**The cost.** An upgrade takes a second command. From the old chart, Helm 4 also needs `--server-side=false` once, since a server-side apply cannot drop the `rollingUpdate` that Kubernetes had filled in.

On the API server and controllers of 1.34, with pod 0 of each set down, the script upgraded all 14 pods of the old chart, and never had two of a set down. No kubelet ran.

**The test** is `check_rendering` in `testing/packages/chart.py`.
