# A node with 22 MB of data in 256 MiB answered `-OOM`, because dead pages piled up

**State:** fixed.

**How it showed.** `commands/page_garbage`: eight clients kept replacing large sorted sets, and got `-OOM` after 5 to 7 s.

**Cause.** The page sweeper earns credit for each page that clients write. It lost all of it whenever an attempt failed, and one did after every large write, because the log was then backlogged.

**Fix.** It keeps its credit for as long as there are candidates, makes no attempt while the log is backlogged, and pays only for attempts that succeed. After a failed attempt it waits for its next regular turn.

**Test.** `the_sweeper_keeps_its_credit_while_the_log_is_backlogged` in the tests of the client port.

**Cost.** Such writers share the log's bandwidth with the deletions of their old pages.

**Attacked.** By reading only. The credit is dropped once there is no candidate, a turn's work stays bounded, and a slot that takes no writes cannot make the sweeper spin. Nothing was found.
