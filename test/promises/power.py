"""Power cuts on one machine. The store and each node's folder are on file systems of their own, which can be stopped without writing what they hold in memory."""
import fcntl
import os
import struct
import subprocess
import time

# Linux's EXT4_IOC_SHUTDOWN, and its flag for flushing neither the journal nor any data.
SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, 2


class Disk:
    """An ext4 image, mounted at `volume`, which holds the folder that `link` names."""

    def __init__(self, volume, link):
        self.volume, self.image = volume, volume.with_suffix(".img")
        volume.mkdir(parents=True)
        subprocess.run(["mkfs.ext4", "-q", "-N", "65536", self.image, "4G"], check=True, capture_output=True)
        self.mount()
        (volume / "data").mkdir()
        subprocess.run(["sync", "--file-system", volume], check=True)
        link.parent.mkdir(exist_ok=True)
        link.symlink_to(volume / "data")

    def mount(self):
        # With these options, ext4 does not make up for a missing sync by itself.
        subprocess.run(["mount", "-o", "loop,noauto_da_alloc,commit=600", self.image, self.volume], check=True)

    def cut_power(self):
        # This folder exists only on the image, so no other file system can be shut down by mistake.
        folder = os.open(self.volume / "lost+found", os.O_RDONLY)
        try:
            fcntl.ioctl(folder, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSH))
        finally:
            os.close(folder)

    def unmount(self):
        deadline = time.monotonic() + 20
        while subprocess.run(["umount", self.volume], check=time.monotonic() > deadline, capture_output=True).returncode:
            time.sleep(0.05)

    def restore_power(self):
        self.unmount()
        self.mount()
