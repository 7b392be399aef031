# Witnesses under load

**Summary.** A busy proxy or Rust client stopped asking [witnesses](witnesses.md), and its reads then took nearly three round trips. Now all its questions leave together, and it never stops for load.
