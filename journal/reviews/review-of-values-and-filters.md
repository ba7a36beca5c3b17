# Review of the fixes for values and filters

An independent review tried to break the fixes of bugs 16 to 20, 102 to 106 and 121, and of 73 to 76, 79, 80 and 82.

## Found and fixed

Each test below failed before its fix.

| Bug | What was wrong | Fix | Test |
|---|---|---|---|
| 17 | Its fix made a power an integer, so a division by one dropped its fraction. A delete by `id / 10**3 <= 1` removed key 1500, which 624ed7e spared. | A division keeps its fraction if either side has a power in it. It is still exact. | `TestFiltersMeanWhatTheySay`, `test_division_by_a_power_in_a_delete` |
| 121 | A delete by `not - 1 > 0`, where `not` was a dynamic field, removed every row. | It is refused. `not -5 < x < 5`, where the minus is spaced as a sign, is not. | `TestAmbiguousFiltersAreRefused` |
| 16 | `0_123` was still octal. | It is refused. | `TestAmbiguousFiltersAreRefused` |
| 106 | The Go client stored a `[]byte` for a JSON field, or a `sql.RawBytes`, as a string in base64. | Both are refused. | `TestValuesThatJSONWouldChangeAreRefused` |
| 106 | Its fix sent a nil slice or map as null, which a JSON field that is not nullable refuses. 624ed7e accepted such a row. | There it is JSON's `null` again. | `TestNilSliceIsJSONNullInAFieldThatCannotBeNull` |
| 82 | One row with an integer of 5,000 digits failed every pymilvus read that included it. | A new JSON number may have 4,300 digits in a row. | `TestJSONThatClientsCannotReadIsRefused` |
| 74 | A filter that listed `5e-324` a million times, at 17 µs each, was still being parsed long after its caller had left. | The parser checks the caller every 1,024 values. | `TestALongListIsNotReadForACallerThatHasLeft` |
| 73 | Such numbers in a row's JSON were charged as a few bytes, by query nodes and by a shard's leader. | They are charged for their time. | `TestNumbersThatAreSlowToReadAreMetered` |

## Tried, and held

- On a cluster with scalar indexes, two shards and 30,000 sealed and unsealed rows, twelve filters over keys near 2^53, 10^18 and 2^63, nulls, Floats
  and JSON agreed with Python's exact arithmetic, in queries, repeated searches and deletes.
- An export by 624ed7e with every scalar type, a field named `False`, deep JSON and half of a surrogate pair was imported and read back the same.
- Twelve further kinds of Parquet column were refused or kept their value.
- pymilvus can flush with a write token. It cannot flush with a read token, or compact with a write token.
- Twelve changes that each undid a part of a fix were all caught by the new Go tests. They covered bugs 16, 18 to 20, 80, 102 to 105 and 121.

The code shows that no log holds a filter. A leader applies a delete's condition before it proposes the entry, so the new encoding of filters does not affect replay.
The fixes of 75, 76 and 79 were read, but not attacked with new cases.

## Checks that were changed

- The fuzzer's model requires unknown for a null JSON field. That is the documented rule, and as strict as before.
- `TestMatch` had stopped counting the allocations of `views * 4096 > 0`, whose exact product needs math/big. It now bounds them, and requires none of `views * 1023 > 0`.
- The model of `TestRandomFiltersAgreeWithExactArithmetic` shared the mistake about powers, and now has the new rule.

## Limits that remain

- A delete by filter is not charged for the copies of its filter. They are bounded by the filter's size and the number of nodes.
- A scalar index is built with no meter, so each slow JSON number in its operand costs it about 17 µs a row.
- A bad value stops an import at its row, and the rows before it may have been written.
