# Bug 279: a column `Price` left the field `price` null

State: fixed

Found by: an independent review of ef1d3e8.

## How it showed

The import succeeded, and no filter on the price found its rows.

## Cause

The column matched no field, so it became a dynamic one.

## Fix

A column is refused if it differs only in case or surrounding spaces from a field that no other column fills. Filling the field would be a guess, since names are
case-sensitive everywhere else.

## Tests

`TestAColumnThatNearlyNamesAFieldIsRefused`.

## Cost

None.
