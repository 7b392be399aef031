# A removed host's certificates stop working

**Summary.** A host that was taken out of the description kept keys that gave all the data, until the authorities were replaced in three rounds. `generate` now keeps a register of every certificate, and revokes those whose holder has left.
Each process gets the list with its other files, and acts on it without a restart. Nothing here was timed: it adds the parsing of one certificate to a full handshake.

## Listing the good ones, or the bad ones

| option | verdict |
|---|---|
| A list of the members' certificates | The first plan. It needs no memory of the past. But a host that misses a push refuses every newer node, a renewal splits the cluster while it is pushed, and etcd cannot use it. |
| Short lives, and a renewal every day | An operator's holiday would stop the cluster. |
| Revoking what is in `tls/` and not in the description | A renewal deletes those folders, so a host's earlier certificates would be forgotten. |
| **A register, from which the list of revoked ones is made** | Chosen. A host with an old list only fails to refuse. It starts from what is in `tls/`, so an existing cluster needs no step, and hosts that left earlier are revoked too. |

A renewal revokes nothing, since old and new certificates must work side by side during the push. A holder that returns to the description gets new ones.

## One list, checked by serial number

rustls can check lists itself, but wants one from each authority, and two are trusted while they are being replaced. etcd takes a single file, compares only serial numbers, and reads it again for each connection.
So there is one list for all authorities, and we compare as etcd does. Its signature is not checked: it lies beside the authorities' own certificates, and whoever can write there can trust whom they like.

A changed list makes nodes and coordinators check their open connections again, as a withdrawn authority did already. New settings have new keys for tickets, so no session is resumed across the change.

## An upgrade

We rolled a generated cluster of seven nodes from 0.5.0, partly back and forward again, with the real `fleet` and a stand-in for ssh and systemd. We then drained a node and took it out, but left it running.
It was refused and declared dead within the 8 s that we waited. A client's 15,064 increments through the proxy met no error reply.

## What is left

- etcd keeps its open connections, and a member learns of the file only if that was there at its start. The upgrade's roll sees to the second.
- Clients do not read the list, and nor do coordinators when they call etcd. A removed host could pose as a server at its own old address.
- The chart gives all pods of a role one certificate, and no machine keeps it.
- A host that is removed before it has been drained is now cut off, as if it had crashed.

**The test** is `the_certificates_of_whatever_leaves_the_description_stop_working`.
