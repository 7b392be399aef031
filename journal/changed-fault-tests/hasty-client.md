# A simulated client that must finish waits long enough for a job

Once the load has ended, the simulator demands an answer to each request that a client repeats within `ONCE`. A client's timeout may be as short as an eighth of a failure timeout, and a world with long requests may take a hundredth of one for each step of a job.
So a client could reset each attempt before its job was done, and [one did](../bugs/hasty-client-of-a-job.md). No document promises an answer to such a client.

A client now waits two failure timeouts, which is what those that read the keys afterwards have always had. It does so only if all of these hold:

- The world has long requests.
- The load has ended.
- Its last 24 requests have all failed.

The same request must still be answered, within the same limit, and its history is checked as before. Faults, workloads and seeds are unchanged. What now passes is a job that takes longer than such a client's own timeout, but less than two failure timeouts.
