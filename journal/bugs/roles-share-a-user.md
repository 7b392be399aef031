# A node could read the other roles' keys

**State:** fixed. This is K44, and part of W28.

**Who found it.** The manual admitted it.

**Cause.** All four units ran as `scatterback`, and that group could read every key. So could an application that was in the group for the sake of the proxy's socket.

**Fix.** The coordinator, the store's member and the proxy have users of their own, who alone can read their secrets. The node keeps the old one, so its replicas need no new owner.
etcd may read its key again at any time. So [`install`](../../deploy/install) leaves a key open to the group while its process still runs as the old user, says so, and closes it at the next push.

**What failed.** c891c40a also had the store's unit take over a `data-dir` in an unusual place. By reading, a rollback's push would then take that folder from all five running members at once. Such a member kept the old user for one more release.
`InaccessiblePaths` alone would not do, since one user's processes can reach each other's files through `/proc`.

**Cost.** An upgrade needs a second push.

**That member now has its own user too.** Its folder changes hands when it starts, by a `chown` to whichever user the unit then names. `install` puts that line in a drop-in, which a rollback's push leaves in place, so the folder also goes back one member at a time.
That push gives only the top folder to the old user, and the group may still pass through it. We ran both releases' `install` in turn, and the `chown` by hand. The running member could write throughout, and the node's user could not read its files.

**What is left.** A node's own key gives all data, since any node may have to recover any log. A removed host's certificates are [revoked](../revocation.md).

**Test.** `each_role_runs_as_a_user_of_its_own`. We also ran `install` with a stand-in for `systemctl`, and each user could read only its own secrets. The units have not run under a real systemd.

**Attacked.** An independent test found that the store's new user could not reach its folder if the node's `data-dir` was `/var/lib/scatterback`. The group may now pass through.
