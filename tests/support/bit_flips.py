"""Damages files in place, so that existing mappings see the change."""


def flip_bit(path, bit_index):
    with path.open("r+b") as file:
        file.seek(bit_index // 8)
        (value,) = file.read(1)
        file.seek(bit_index // 8)
        file.write(bytes([value ^ 1 << bit_index % 8]))


def flip_random_bit(path, generator):
    flip_bit(path, generator.randrange(8 * path.stat().st_size))
