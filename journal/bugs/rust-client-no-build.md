# The Rust client did not compile as a dependency

**State:** fixed

**Found by** an independent test of the clients, with the script `rust_client_no_build`.

**How it showed.** A new program that depended on `crates/client` failed with E0277, about `[u8; 40]: smallvec::Array`.

**Cause.** The client needs smallvec's feature `const_generics`, and did not ask for it. Within the workspace, other crates turn it on.

**Fix.** It asks for the feature. That costs nothing.

**Test.** `scripts/test` checks `testing/packages/client`, a program outside the workspace that depends on the client alone.
