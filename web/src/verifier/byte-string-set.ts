import { randomFillSync } from "node:crypto";

const SEGMENT_KEY_COUNT = 2 ** 16;
const EMPTY_SLOT = 0;

/**
 * A set of byte strings of one length, outside the JavaScript heap. A `Set` holds at most 2^24
 * elements, and needs several times the memory.
 */
export class ByteStringSet {
  size = 0;
  private readonly segments: Uint8Array[] = [];
  /** Linear probing. A slot holds a key's insertion index plus 1. At most half are in use. */
  private slots = new Uint32Array(16);
  /** Random tabulation hashing, so that whoever chooses the keys cannot make them collide. */
  private readonly hashTable: Uint32Array;

  constructor(private readonly keyByteCount: number) {
    this.hashTable = randomFillSync(new Uint32Array(256 * keyByteCount));
  }

  has(key: Uint8Array): boolean {
    return this.slots[this.findSlot(key)] !== EMPTY_SLOT;
  }

  /** Returns whether `key` is new. */
  add(key: Uint8Array): boolean {
    const slotIndex = this.findSlot(key);
    if (this.slots[slotIndex] !== EMPTY_SLOT) return false;
    if (this.size % SEGMENT_KEY_COUNT === 0) {
      this.segments.push(new Uint8Array(SEGMENT_KEY_COUNT * this.keyByteCount));
    }
    this.getKey(this.size).set(key);
    this.slots[slotIndex] = ++this.size;
    if (2 * this.size > this.slots.length) this.doubleSlots();
    return true;
  }

  getKey(insertionIndex: number): Uint8Array {
    const segment = this.segments[Math.floor(insertionIndex / SEGMENT_KEY_COUNT)]!;
    const offset = (insertionIndex % SEGMENT_KEY_COUNT) * this.keyByteCount;
    return segment.subarray(offset, offset + this.keyByteCount);
  }

  /** Returns the index of the slot that holds `key`, or else of the empty slot for it. */
  private findSlot(key: Uint8Array): number {
    let hash = 0;
    for (let index = 0; index < key.length; index++) {
      hash ^= this.hashTable[256 * index + key[index]!]!;
    }
    for (let probe = hash >>> 0; ; probe++) {
      const slotIndex = probe % this.slots.length;
      const slot = this.slots[slotIndex]!;
      if (slot === EMPTY_SLOT || Buffer.compare(this.getKey(slot - 1), key) === 0) return slotIndex;
    }
  }

  private doubleSlots(): void {
    this.slots = new Uint32Array(2 * this.slots.length);
    for (let index = 0; index < this.size; index++) {
      this.slots[this.findSlot(this.getKey(index))] = index + 1;
    }
  }
}
