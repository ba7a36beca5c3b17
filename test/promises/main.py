import os, sys, tempfile
from pathlib import Path

import check, record

if __name__ == "__main__":
    match sys.argv[1:]:
        case ["check", folder]:
            ok = check.report(Path(folder))
        case ["corrupt", folder]:
            import corrupt
            ok = corrupt.main(Path(folder))
        case ["results", *folders] if folders:
            import results
            ok = results.main(folders)
        case ["suite", seed, seconds, *profiles]:
            import suite
            ok = suite.main(profiles, int(seed), int(seconds))
        case [seed, profile, *seconds] if profile in record.PROFILES:
            out = Path(os.environ.get("RECORDS", tempfile.gettempdir())) / f"{profile}-{seed}"
            record.record(profile, int(seed), int(seconds[0]) if seconds else 120, out)
            ok = check.report(out)
        case _:
            sys.exit(f"usage: run SEED PROFILE [SECONDS] | run suite SEED SECONDS [PROFILE...] | run check RECORD | run corrupt RECORD | run results FOLDER...\nprofiles: {' '.join(record.PROFILES)}")
    sys.exit(0 if ok else 1)
