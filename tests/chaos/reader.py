"""Reads an output as a downstream consumer does."""

import hashlib
import json
import re
import subprocess

MANIFEST_NAME = "_manifest.json"
CSV_RECORD = re.compile(rb'[^"\n]*(?:"[^"]*"[^"\n]*)*\n')


def list_manifest_paths(manifest):
    entries = manifest["ranges"] + manifest.get("checksum_files", [])
    return {MANIFEST_NAME, manifest["input_list"], *(entry["path"] for entry in entries)}


def count_records(manifest, content):
    """Returns None if `content`, which has no header, ends within a record."""
    if "format" not in manifest:
        record_count, remaining_bytes = divmod(len(content), manifest["record_size"])
        return None if remaining_bytes else record_count
    remainder, record_count = CSV_RECORD.subn(b"", content)
    return None if remainder else record_count


def observe_output(storage, output):
    """Returns the fields of a `read` event."""
    observation = {"output": output, "manifest": None, "digest": None, "problems": []}
    # Listed first: whatever was visible then must be complete now.
    visible_paths = set(storage.list_files(output)) if storage.has_atomic_directories else set()
    manifest_text = storage.read_file(f"{output}/{MANIFEST_NAME}")
    if manifest_text is None and not visible_paths:
        return observation
    try:
        manifest = json.loads(manifest_text or "")
    except ValueError:
        return {**observation, "problems": [f"manifest={manifest_text} is absent or incomplete"]}
    if visible_paths and visible_paths != list_manifest_paths(manifest):
        observation["problems"].append(f"paths={sorted(visible_paths)} differ from the manifest")
    for entry in manifest.get("checksum_files", []):
        content = storage.read_file(f"{output}/{entry['path']}") or b""
        if len(content) != entry["size_bytes"]:
            observation["problems"].append(f"path={entry['path']} has size_bytes={len(content)}")
    header = manifest.get("format", {}).get("header", "").encode()
    digest = hashlib.sha256(header)
    for entry in manifest["ranges"]:
        content = storage.read_file(f"{output}/{entry['path']}") or b""
        if manifest.get("compression") == "zstd":
            result = subprocess.run(["zstd", "-d"], input=content, capture_output=True)
            if result.returncode != 0 or len(content) != entry["size_bytes"]:
                observation["problems"].append(
                    f"path={entry['path']} has stored_bytes={len(content)}: {result.stderr}")
            content = result.stdout
        records = content[len(header):]
        if not (content.startswith(header) and records
                and count_records(manifest, records) == entry["record_count"]):
            observation["problems"].append(f"path={entry['path']} has size_bytes={len(content)}")
        digest.update(records)
    return {**observation, "manifest": manifest, "digest": digest.hexdigest()}
