# Bug 225: the Node SDK truncates the fractions in a template's list that begins with an integer

State: shown impossible

Found by: an independent tester of the clients.

## How it showed

`delete({filter: 'price in {p}', exprValues: {p: [5, 9.99]}})` removed the row priced 9, and kept the one priced 9.99.

## Cause

The SDK (3.0.6) chooses a list's type by its first element. It encodes this list as 64-bit integers, which drops the fraction before anything is sent.

## Fix

None is possible in the server without refusing ordinary calls. These two histories have the same rows, priced 5, 9 and 9.99, and send the same list of integers, 5 and 9.

| | Template | What is right |
|---|---|---|
| A | `[5, 9]` | The row priced 9 goes |
| B | `[5, 9.99]` | The row priced 9 stays |

Only a refusal is safe for both. It would have to cover every list of several integers from Node, since B removes a wrong row whatever the field's type, and whether or not any row has a fraction.
That includes `seller in {ids}` and `id in {ids}`, which are ordinary takedowns.

The caller can avoid it by writing the list into the filter with `JSON.stringify`, or by putting a fraction first.

## Tests

`test_node_template_of_an_integer_and_a_fraction`, which is expected to fail. It first checks the workaround.

## Cost

None.

## A partial closure that was not taken

A later review proposed refusing Node's lists of integers for declared float fields. That refuses history A, a list of whole prices, which JavaScript has no way to write as floats.
Refusing only when some row has a price such as 9.99 is narrower, but in a real catalogue there nearly always is one.
