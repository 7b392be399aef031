# Two bugs beside the later fixes

**State:** open, unless a row says otherwise.

**Who found them.** Independent tests of those fixes. The causes are from reading.

| how it showed | the cause | in 0.4.0 |
|---|---|---|
| After all disks had returned errors and a node had crashed, its log was still unproven 70 s after they were mended. `status` offered `accept-loss`, but a restart of all nodes recovered everything. | The logs show a failed sync of the head on all three backups. Each then calls its copy damaged until it restarts, since the kernel may have dropped pages. It is [fixed](failed-sync-in-the-cache.md). | Yes |
| Parts of a snapshot that were stopped and started again took 46 s, and not 4. | The stopped parts' notes last that long (`known_bug_parts_that_are_started_again_wait_for_their_former_selves`). | No |
