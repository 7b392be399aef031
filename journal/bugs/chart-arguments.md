# The chart's pods did not start on IPv6, or with a number for their memory

**State:** fixed.

**Found by** an independent test of the chart, `chart_arguments`.

**How it showed.** Pods exited on `--peer-addr=::1:7100` or `--memory=4.294967296e+09`.

**The cause.** `$(POD_IP):7100` has no brackets, and Helm prints a large number from a file with an exponent.

**The fix.** The chart always writes brackets, and the program accepts them around an address of IPv4 too, so no setting has to name the family. etcd's metrics listen on all of the pod's addresses. Sizes and the tag are printed in full.

**The cost.** None.

**The tests** are `check_rendering` in `testing/packages/chart.py`, and `a_host_has_one_spelling_and_anything_else_is_refused`.
