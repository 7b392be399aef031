# A simulated client that must finish waits long enough for a job

Once the load has ended, the simulator demands an answer to each request that a client repeats within `ONCE`. A client's timeout may be as short as an eighth of a failure timeout, and a world with long requests may take a hundredth of one for each step of a job.
So a client could reset each attempt before its job was done, and [one did](../bugs/hasty-client-of-a-job.md). No document promises an answer to such a client.

A client now waits two failure timeouts, which is what those that read the keys afterwards have always had. It does so only if all of these hold:

- The world has long requests.
- The load has ended.
- Its last 24 requests have all failed.

The same request must still be answered, within the same limit, and its history is checked as before. Faults, workloads and seeds are unchanged. What now passes is a job that takes longer than such a client's own timeout, but less than two failure timeouts.

## The independent check

A model that had not written the change read its diff, and ran nothing.

**The old test was wrong.** No document promises that a job outlasts its client's timeout, and the simulator itself had slowed the job. The traders' clients already wait longer in such worlds.

**The new one is as strict, with one narrow gap.** The limit on the answer and the check of the history are the same, and so are all worlds without long requests.
But the longer wait is not tied to a job. The 24 failures may be refusals from during the faults, so a client can have it from its first attempt after the load. In those worlds, a short request that wrongly takes up to two failure timeouts can then pass.
