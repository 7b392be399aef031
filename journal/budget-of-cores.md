# A budget of cores

**Summary.** A thread used to poll only while some cores looked idle. But polling is what fills them, so under a steady load all threads slept for 200 ms, polled for 200 ms, and so on.
Now a node's budget of cores decides which threads it has, and a busy thread polls unless it measures that others keep taking its core.
