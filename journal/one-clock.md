# One clock

## What stays impossible
