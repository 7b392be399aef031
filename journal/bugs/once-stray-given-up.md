# The proxy gave up a client's `ONCE` after one broken link

**State:** fixed

**Found by** an independent test of the proxy, with the script `once_stray_given_up`.

**How it showed.** A script in a client's own `ONCE` used an undeclared slot, and the node's refusal was lost. Every attempt then got "this request was given up before it had run".

**Cause.** An error after a lost attempt makes the proxy settle the request, which bars its name for good. It then sent the script across slots under that same name.

**Fix.** Under a client's name, the proxy does not settle a refusal that leads to a trade. The trade has the same name and home, so it finds any receipt of the lost attempt, and it inherits the doubt. It costs nothing.

**Test.** `a_lost_reply_does_not_use_up_a_clients_name_for_a_script_that_needs_another_slot` in the proxy's `safeguards/scripts.rs`.
