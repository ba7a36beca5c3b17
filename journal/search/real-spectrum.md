# Synthetic rows with the spectrum of real embeddings

## The problem

The benchmark's rows are a 24-dimension point bent by a ReLU layer. At 768 dimensions, 80% of their variance lies on 32 axes. A prototype that searched only those axes was four times
as fast on them, and only twice as fast on real embeddings, where it needed 128 or 256 axes. So the benchmark could not judge any design that depends on the spectrum.

Real embeddings cannot take its place. Three cores embedded about 100 short texts a second with all-mpnet-base-v2, and the benchmark needs millions of rows, each a function of its number.

## The recipe

`workload.Config.Text` keeps the latent points, with their categories, topics and drift, and maps them to random Fourier features. Those are nearly uncorrelated, so scaling each one sets the spectrum directly.
A fixed rotation then hides the axes, and the vector is normalised. It is `--text` in `tidewater bench` and `-text` in `searchbench`.

The real sets are one-line summaries of Python packages, written by those packages' authors, and embedded with `scripts/embed-listings.py --model NAME --dtype bfloat16`.
Each line below is of 23,700 unit vectors, 300 queries and 185 k-means cells. A residual is a row less its centroid.

| Data | Variance on 32, 128 and 256 axes | The same, of residuals | Participation ratio | Squared mean | Cosine of the ten nearest | Probes for 0.95 |
|---|---|---|---|---|---|---|
| all-mpnet-base-v2, 768 | 0.41, 0.74, 0.91 | 0.31, 0.68, 0.89 | 115 | 0.12 | 0.56 | 39 |
| all-MiniLM-L6-v2, 384 | 0.41, 0.78, 0.96 | 0.32, 0.73, 0.96 | | 0.11 | 0.55 | 58 |
| **Text recipe, 768** | 0.45, 0.77, 0.91 | 0.35, 0.72, 0.89 | 105 | 0.14 | 0.54 | 46 |
| Usual recipe, 768 | 0.80, 0.96, 1.00 | 0.73, 0.95, 1.00 | 35 | 0.33 | 0.77 | 28 |

Two earlier settings, with spectrum powers of 0.6 and 0.65 and a larger shared part, were too easy: 0.49 and 0.53 on 32 axes, and 34 and 30 probes.

## What it does not match

The fit is at 23,700 rows. The recipe still has 24 latent dimensions, so at millions of rows its neighbours may be nearer than real ones would be. It has no near-copies: the marketplace workload adds those.
