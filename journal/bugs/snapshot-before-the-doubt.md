# A snapshot just after `accept-loss` could take a confirmed trade for aborted

**State:** fixed.

**Who found it.** An independent test of 88878fe3 named it as a lead, from reading. It has not been shown on real processes.

**How it showed.** A slot's copy has a promise whose verdict is lost, and its master has yet to ask about it. The snapshot had the keys' old values, and `restore --torn` would have put those in place of the refused keys.

**Cause.** A cut counts a promise if its home has the verdict at the instant. It knew only of the losses with `--serve-older`, and did not apply even those to promises.

**Fix.** `CAPTURE FOLLOW` also sends the losses with scars. A promise without a verdict is left out and counted as refused if a loss has struck its home since the trade began.

**Cost.** A trade that began before the acceptance, and is still running at the instant, has its keys left out needlessly. The snapshot says how many it has left out.

**Test.** `a_cut_leaves_out_the_keys_of_a_trade_whose_verdict_may_be_lost`, and a flaw in [the model](../../testing/model/src/verdicts.rs).
