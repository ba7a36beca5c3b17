# Bug 562: `restore ALIAS` takes an older backup if the newest one's manifest is damaged

State: open

Found by: an independent test of the operator's tools.

## How it showed

Back an alias up, switch it, add rows and back it up again. Cut 20 bytes off the last manifest. `restore ALIAS` restores the former holder's backup, with no warning, and exits with 0.

## Likely cause

`backup.ListUnder` finds folders only through readable manifests, and ignores `place.damaged`.

## Tests

`make regression ONLY=562`. The control has no switch, and is refused.
