"""No released protobuf field changes its number or type, and a deleted one leaves its number reserved.

Each release adds its schemas to released_schemas/, and those files are never changed:

    protoc -I src --descriptor_set_out tests/scripts/released_schemas/VERSION.pb $(find src -name '*.proto')
"""

import collections
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]


def parse_text_format(lines):
    """Maps each field name to the list of its values."""
    message = collections.defaultdict(list)
    while (line := next(lines, "}").strip()) != "}":
        if line.endswith(" {"):
            message[line.removesuffix(" {")].append(parse_text_format(lines))
        else:
            name, value = line.split(": ", 1)
            message[name].append(value.strip('"'))
    return message


def read_types(descriptor_path):
    """Maps the full names of messages and enums to their descriptors, whatever file has them."""
    def add_types(parent, scope):
        for descriptor in parent["message_type"] + parent["nested_type"] + parent["enum_type"]:
            name = f"{scope}.{descriptor['name'][0]}"
            types[name] = descriptor
            add_types(descriptor, name)

    text = subprocess.run(["protoc", "--decode=google.protobuf.FileDescriptorSet", "google/protobuf/descriptor.proto"],
                          input=descriptor_path.read_bytes(), capture_output=True, check=True).stdout.decode()
    types = {}
    for file in parse_text_format(iter(text.splitlines()))["file"]:
        add_types(file, f".{file['package'][0]}")
    return types


def compile_types(source_directory, output_path):
    subprocess.run(["protoc", "-I", source_directory, "--descriptor_set_out", output_path,
                    *source_directory.rglob("*.proto")], check=True)
    return read_types(output_path)


def get_fields(descriptor):
    return {int(field["number"][0]): field for field in descriptor["field"] + descriptor["value"]}


def is_reserved(descriptor, number):
    end_offset = 1 if descriptor["value"] else 0  # Only an enum's range includes its end.
    return any(int(entry["start"][0]) <= number < int(entry["end"][0]) + end_offset
               for entry in descriptor["reserved_range"])


def list_incompatibilities(released_types, current_types):
    """Names may change. A message that has a new name is found through the fields that have its type."""
    pairs = [(name, name) for name in released_types if name in current_types]
    for released_name, current_name in pairs:
        released, current = released_types[released_name], current_types[current_name]
        current_fields = get_fields(current)
        current_numbers = {field["name"][0]: number for number, field in current_fields.items()}
        yield from (f"{current_name} reuses the reserved number {number}"
                    for number in current_fields if is_reserved(released, number))
        for number, field in get_fields(released).items():
            name, successor = field["name"][0], current_fields.get(number)
            if current_numbers.get(name, number) != number:
                yield f"{released_name}.{name} has another number"
            elif successor is None:
                if not is_reserved(current, number):
                    yield f"{released_name}.{name} is deleted without `reserved {number};`"
            elif (field["type"], field["label"]) != (successor["type"], successor["label"]):
                yield f"{released_name}.{name} has another type"
            elif field["type_name"] and (pair := (field["type_name"][0], successor["type_name"][0])) not in pairs:
                pairs.append(pair)


def test_released_fields_keep_their_numbers_and_types(tmp_path):
    current_types = compile_types(ROOT / "src", tmp_path / "current.pb")
    releases = sorted((ROOT / "tests/scripts/released_schemas").glob("*.pb"))
    assert releases
    for path in releases:
        released_types = read_types(path)
        assert ".strew.stored.Volume" in released_types.keys() & current_types.keys()
        assert list(list_incompatibilities(released_types, current_types)) == []


SCHEMA = """syntax = "proto3"; package test;
enum State { OPEN = 0; CLOSED = 1; }
message Item { uint32 id = 1; }
message Record { repeated Item items = 1; uint64 size = 2; reserved 9; }
"""


@pytest.mark.parametrize("old_text, new_text, expected_problem", [
    ("uint64 size = 2;", "uint64 size_bytes = 2; bool is_new = 3;", None),
    ("uint64 size = 2;", "reserved 2;", None),
    ("Item", "Entry", None),
    ("size = 2", "size = 3", "another number"),
    ("CLOSED = 1", "CLOSED = 2", "another number"),
    ("uint64 size", "fixed64 size", "another type"),
    ("repeated Item", "Item", "another type"),
    ("repeated Item", "repeated Record", "Item.id has another type"),
    ("uint64 size = 2;", "", "deleted without"),
    ("reserved 9;", "bool is_new = 9;", "reuses"),
])
def test_check_finds_each_kind_of_change(tmp_path, old_text, new_text, expected_problem):
    def compile_schema(text):
        (tmp_path / "test.proto").write_text(text)
        return compile_types(tmp_path, tmp_path / "test.pb")

    problems = list(list_incompatibilities(compile_schema(SCHEMA), compile_schema(SCHEMA.replace(old_text, new_text))))
    assert [expected_problem in problem for problem in problems] == ([True] if expected_problem else [])
