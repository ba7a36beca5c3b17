# Bug 1340: under IP, searches missed long rows in the regions that they did not visit

State: fixed

Found by: the review of [bug 43](bug-043-long-rows.md)'s fix. It breaks promise 12.

## How it showed

A gateway had calibrated itself on unit rows, and then one row of length 5 arrived. The next hundred searches for one row had a recall of 0.76, while the metric said 0.96.

## Cause

A search scored the long rows only of the regions that it visited. The lists of long rows had two faults of their own.
Each held 128 rows, so dead rows or a large batch crowded out the rest. And one huge row raised its region's mean until no other counted as long.

## Fix

The view records each region's greatest length, and a search ends by asking the regions whose longest rows could enter its result. The growing side considers every long row.
A region lists up to 1,024, skips the dead ones, and leaves its longest out of the mean. [The journal](../search/long-rows-under-ip.md) has the measurements and the limits.

## Tests

`TestLongRowsThatArriveAfterCalibrationLowerNoRecall`, `TestASearchFindsEveryLongRowThatItsExactAnswerHas`, `TestALongRowIsFoundBehindLongerOnesThatAreDead`,
`TestALongGrowingRowIsFoundAmongThousandsThatAreLonger`, `TestViewsRecordLengthsOnceTheVersionAllowsAndKeepThemCurrent`, and `test_long_rows_that_arrive_after_calibration_are_found`.
