# The refusal of a long key named only the limit on values

**State:** fixed. The script is `long_key_names_wrong_limit`.

An independent test of the core found it at ef12d6f9. Keys and values share one refusal, whose text left keys out. It now names both limits, at no cost.
`the_refusal_of_what_is_too_large_names_the_limit_on_keys` checks the text. We did not run it without the fix.
