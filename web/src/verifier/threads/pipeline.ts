/** Yields a rejection as an item, so that it keeps its position among the results. */
async function* settleItems<Item>(
  items: Iterable<Item> | AsyncIterable<Item>,
): AsyncGenerator<PromiseSettledResult<Item>> {
  try {
    for await (const value of items) yield { status: "fulfilled", value };
  } catch (reason) {
    yield { status: "rejected", reason };
  }
}

/**
 * Yields each item with its result, in order, with at most `2 × threadCount` results pending. An error
 * of `items` or of `computeResult` follows all earlier results, whatever `threadCount` is.
 */
export async function* mapConcurrently<Item, Result>(
  items: Iterable<Item> | AsyncIterable<Item>,
  threadCount: number,
  computeResult: (item: Item) => Promise<Result>,
): AsyncGenerator<[Item, Result]> {
  const pending: Promise<[Item, Result]>[] = [];
  for await (const item of settleItems(items)) {
    const promise =
      item.status === "rejected"
        ? Promise.reject(item.reason)
        : computeResult(item.value).then((result): [Item, Result] => [item.value, result]);
    // A rejection is raised in its turn, and is irrelevant if the consumer stops before that.
    promise.catch(() => {});
    pending.push(promise);
    if (pending.length === 2 * threadCount) yield pending.shift()!;
  }
  yield* pending;
}
