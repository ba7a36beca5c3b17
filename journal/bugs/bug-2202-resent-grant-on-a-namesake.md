# Bug 2202: A resent grant gave access to whatever had since taken its name

State: fixed

Found by: an independent test of the cures for resent calls and false refusals. The build before them has it too.

## How it showed

A grant applied, and its reply was lost. Its collection or database was created anew, or its alias was switched. The SDK resent it, and the user read a collection that nobody had granted.

## Cause

[A grant](../../internal/api/milvus/grants.go) is checked against the drops of its role, and not those of its scope.

## Tests

`test_resent_grant_spares_what_has_since_taken_its_name`.

## Fix

A grant is also checked against the drops and moves of the collection's name, and the drops of its database.
