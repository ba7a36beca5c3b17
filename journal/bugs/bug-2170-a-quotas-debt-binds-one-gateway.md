# Bug 2170: A large call's debt binds only one gateway, and only for an idle minute

State: open

Found by: an independent test of users, roles and quotas.

## How it showed

Under a quota of one vector a second, a search of 1,000 passed. So did another at the second gateway 3 s later, and another at the first after 67 s. The guide says that later calls are refused until a large one is paid for, over all gateways.

## Cause

[`Demand`](../../internal/cluster/admission/quota.go) tells the other gateways a decaying rate, and no debt. It also forgets an idle bucket that is in debt.

## Fix

None has been tried. Keep a bucket until it is paid, and exchange debts too.

## Tests

`test_large_call_is_paid_for_over_all_gateways`, which leaves out the idle minute, in [test_users_and_quotas_finds.py](../../test/regression/test_users_and_quotas_finds.py).
