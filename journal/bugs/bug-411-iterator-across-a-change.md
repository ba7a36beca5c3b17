# Bug 411: iterators ended silently when their name, metric or fields changed

State: fixed

Found by: an independent test of the clients.

## How it showed

After an alias switch or a re-creation, an iterator gave 3 of 10 rows and no error. So did others after a change of metric, or once a dynamic field in their filter was declared.

## Cause

Each page was compiled under the current definition and read at the old snapshot. Only a collection ID was checked, which Java's query iterator and the cursors do not send.

## Fix

A page is refused if its snapshot precedes the collection's creation, the last move of its name, or a change to its metric or to a field that it names. A first page waits until the logs are past those times. A hash of the definition in the cursor would need no clock, but a query iterator sends back only a timestamp.

A change is dated by its gateway's clock, before it is published. An iterator that begins during the change, or within that clock's error before it, is still not caught.

## Tests

`test_C4_iterator_whose_name_passes_to_another_collection` and `test_A10_an_iterator_across_a_change_of_definition_is_right_or_fails`.

## Cost

A first page may take one more barrier. A page without a collection ID refreshes the catalog if its collection has had an alias or a rename. A definition's notes gain `redefined:FIELD`.
