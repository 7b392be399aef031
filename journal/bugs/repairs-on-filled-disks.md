# Repairs on filled disks stop deletes, and use up the reserve

**State:** open, without an expected failure. Both came with [dead logs that take turns](../dead-logs-take-turns.md), which we kept, since the wedge that it cures never ended.

**Found by** an independent test of that fix, on disks that clients had filled to about 80%. No write was lost. The causes are from reading.

| how it showed | runs | cause | a fix to try |
|---|---|---|---|
| After one death, once the log has outlasted `repair-delay`, `DEL` gets "needs backups on three other machines". The log stayed for 21 to over 85 s, where 5 are usual. | 6 of 6, and 0 of 2 on 88878fe3 | `space.rs` puts a repair off with `CannotStore`, so `copying.rs` shuns that backup, also for the takeover's copies. Heads then get two backups, and take no deletes. | Answer with an outcome that only pauses the repairs. |
| Among eight nodes, one is lost for good and another then crashes. The disks stay at 91%, and the second log stays until half of the keys are deleted. | 2 of 2, and 0 of 1 | `space.rs` guards the reserve only while a dead log is held. | Guard it always, at the cost of third copies, or keep a second share. |
