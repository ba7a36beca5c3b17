package bench

import "testing"

// compactingTrial returns a run whose thirds rewrote so many rows for each inserted, and whose debt ended at so many rows.
func compactingTrial(wanted float64, rates [3]float64, lastDebt float64) trial {
	period := func(rate, debt float64) Period {
		return Period{
			HasUpkeep: true, Retired: 1, Segments: 20, LiveRows: 1e6, MemoryPerRow: 500,
			RewrittenPerInsert: rate, Roles: map[string]Usage{"all": {Written: 1e6, Debt: debt}},
		}
	}
	return trial{load: Load{Rate: 1000, RewriteRate: wanted}, Report: &Report{
		Window: period((rates[0]+rates[1]+rates[2])/3, 0),
		Thirds: [3]Period{period(rates[0], 50_000), period(rates[1], 50_000), period(rates[2], lastDebt)},
	}}
}

func TestCompactionMustRunAtItsLongRunRate(t *testing.T) {
	for _, c := range []struct {
		wanted  float64
		rates   [3]float64
		verdict Verdict
	}{
		{0, [3]float64{0, 0.2, 0}, Missed},
		{0, [3]float64{1, 2, 1.5}, Met},
		{2.8, [3]float64{2.3, 3.3, 2.8}, Met},
		{2.8, [3]float64{2.1, 3.3, 3}, Missed},
		{2.3, [3]float64{4.7, 0.8, 1.4}, Missed},
	} {
		if got, detail := compactingTrial(c.wanted, c.rates, 0).compaction(); got != c.verdict {
			t.Errorf("%v against %v is %s: %s", c.rates, c.wanted, got, detail)
		}
	}
}

func TestARunWhoseDebtGrowsIsNotSteady(t *testing.T) {
	for debt, want := range map[float64]Verdict{120_000: Met, 400_000: Missed} {
		if got, detail := compactingTrial(0, [3]float64{2, 2, 2}, debt).steady(); got != want {
			t.Errorf("it is %s: %s", got, detail)
		}
	}
}
