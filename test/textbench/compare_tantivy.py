"""compare_tantivy.py TITLES QUERIES: times tantivy's best 10 by BM25, on one thread, for the files that textbench writes."""

import sys
import time
from pathlib import Path

import tantivy  # type: ignore[import-not-found, unused-ignore]


def main(titles: Path, queries: Path) -> None:
    builder = tantivy.SchemaBuilder()
    builder.add_text_field("title", index_option="freq")
    index = tantivy.Index(builder.build())
    writer = index.writer(2_000_000_000, num_threads=1)
    with titles.open() as lines:
        for line in lines:
            document = tantivy.Document()
            document.add_text("title", line)
            writer.add_document(document)
    writer.commit()
    writer.wait_merging_threads()
    index.reload()
    searcher = index.searcher()
    parsed = [index.parse_query(line, ["title"]) for line in queries.read_text().splitlines()]
    for _ in range(3):
        began = time.process_time()
        for query in parsed:
            searcher.search(query, 10, count=False)
        print(f"{searcher.num_segments} segments: {1e6 * (time.process_time() - began) / len(parsed):.0f} CPU µs a query")


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
