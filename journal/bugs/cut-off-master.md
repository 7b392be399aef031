# `accept-loss` gave a slot a second owner, and gave up more than it had shown

**State:** fixed.

**How it showed.** `loss/cut_off_master` and the audit's `island-accept-loss`. A master that was cut off with its head's backups went on acknowledging writes after `accept-loss`. By reading, the request also gave up whatever was missing when it arrived. Once, the command said "Accepted" and nothing of the segments that were still missing.

**The cause.** A guessed end fences nobody, and the request named only the log.

**The fix.** The coordinator guesses an end only if the master's exit is proven, if its node has joined again at the same address and every node has sealed the log, or if the operator adds `--master-is-off`. The request lists what the operator was shown, and nothing else is given up. Afterwards the command says what is still missing.

**The tests.** `the_loss_of_a_master_that_may_be_running_is_not_accepted` and `only_what_the_operator_was_shown_is_given_up`.

**The cost.** The operator has one more thing to check. The coordinators refuse the request from the program of release `8b5a952`. A log's record has a new field, whose loss is harmless.

**What else was tried.** A node of the same name proves nothing by itself, since an operator may start one elsewhere while the old master runs.

**Attacked.** Both tests fail without their fixes. The consent was read, and held. But a new owner could still [lose more than the operator was shown](second-manifest.md).
