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

## The part that is closed

A list of several integers from Node is refused if it is compared with a Float or Double field, an array of those, or arithmetic that can have a fraction. The error names `JSON.stringify`.
That refuses history A, a list of whole prices, which is why an earlier review's proposal was not taken. But such lists are rare, the refusal is seen at once, and the wrong takedown is not.
Refusing only when some row has a fraction is narrower, but in a real catalogue there nearly always is one. The test is `test_node_list_that_may_have_lost_its_fractions`.

A dynamic field or a JSON path has no declared type, so `seller in {ids}` and `price in {p}` look alike there, and both are served.
