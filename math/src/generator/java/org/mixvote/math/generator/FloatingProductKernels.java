package org.mixvote.math.generator;

import static org.mixvote.math.generator.Layout.DIGIT_COUNT;
import static org.mixvote.math.generator.Layout.FLOATING;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.mixvote.math.generator.FloatingColumn.Product;

/**
 * Montgomery multiplication and squaring with R = 2^240.
 *
 * <p>Because p = -1 mod 2^96, the quotient digit m of a column is its whole low part, and no carry
 * leaves that part. Adding m * p means dropping it and adding m * (p + 1), whose limbs are 0, 0, 1,
 * 0, 1 - 2^32 and 2^16.
 *
 * <p>A product of limbs is at most about 2^96, or 2^65 with a top limb, so a column stays below
 * 2^98.4. In units of 2^47, the digits are at most 1, 4, 8, 14 and 23, and the largest low part,
 * that of column 6 with two subtrahends, is at most 51 of the 64 that a double holds exactly.
 */
final class FloatingProductKernels implements ProductKernels {

  private final KernelWriter writer;

  /** The quotient digits so far, followed by the carry into the next column. */
  private List<Expression> digits = new ArrayList<>();

  FloatingProductKernels(KernelWriter writer) {
    this.writer = writer;
  }

  /** Writes (a - b) * c minus {@code subtrahendRows}. */
  @Override
  public void writeMultiply(String... subtrahendRows) {
    Expression[] left = writer.loadLimbs("a", "b");
    Expression[] right = writer.loadLimbs("c");
    IntFunction<List<Product>> productsByColumn = column -> listProducts(left, right, column);
    writeLowColumns(productsByColumn);
    writeHighColumns(productsByColumn, subtrahendRows);
  }

  /**
   * Writes a^2 minus {@code subtrahendRows}. Two passes have shorter dependency chains than one; a
   * multiplication would lose that gain by loading its operands again
   * (journal/decisions/field-kernels.md).
   */
  @Override
  public void writeSquare(String... subtrahendRows) {
    writeLowColumns(loadSquareProducts());
    digits = writer.startNextPass(digits);
    writeHighColumns(loadSquareProducts(), subtrahendRows);
  }

  @Override
  public void writeOrderMultiplyAdd() {
    FloatingOrderKernel.writeMultiplyAdd(writer);
  }

  static List<Product> listProducts(Expression[] left, Expression[] right, int column) {
    return IntStream.rangeClosed(
            Math.max(0, column - FLOATING.topLimb), Math.min(column, FLOATING.topLimb))
        .mapToObj(index -> new Product(left[index], right[column - index]))
        .toList();
  }

  /** Returns the products of a^2 by column, with each cross product once. */
  private IntFunction<List<Product>> loadSquareProducts() {
    Expression[] limbs = writer.loadLimbs("a");
    Expression[] doubled = new Expression[FLOATING.topLimb];
    Arrays.setAll(doubled, index -> writer.declare("doubled", limbs[index].add(limbs[index])));
    return column ->
        IntStream.rangeClosed(Math.max(0, column - FLOATING.topLimb), column / 2)
            .mapToObj(
                index ->
                    new Product(
                        (2 * index == column ? limbs : doubled)[index], limbs[column - index]))
            .toList();
  }

  private void writeLowColumns(IntFunction<List<Product>> productsByColumn) {
    for (int index = 0; index < DIGIT_COUNT; index++) {
      FloatingColumn column = createColumn(index, productsByColumn.apply(index));
      if (index > 0) {
        column.addCarry(digits.removeLast());
      }
      digits.add(column.getLow());
      digits.add(column.removeCarry());
    }
  }

  private void writeHighColumns(
      IntFunction<List<Product>> productsByColumn, String[] subtrahendRows) {
    List<FloatingColumn> columns = new ArrayList<>();
    for (int limb = 0; limb < FLOATING.limbCount; limb++) {
      FloatingColumn column =
          createColumn(DIGIT_COUNT + limb, productsByColumn.apply(DIGIT_COUNT + limb));
      column.setLow(writer.subtractLimbs(column.getLow(), limb, subtrahendRows));
      columns.add(column);
    }
    columns.getFirst().addCarry(digits.getLast());
    // A separate pass keeps the reduction's constants out of the 16 registers until here.
    FloatingReduction.moveCarries(columns);
    List<Expression> lows =
        writer.startNextPass(columns.stream().map(FloatingColumn::getLow).toList());
    IntStream.range(0, FLOATING.limbCount)
        .forEach(limb -> columns.get(limb).setLow(lows.get(limb)));
    FloatingReduction.reduceAndStore(writer, columns, Layout.PRIME);
  }

  /** From column 5 on, the first of {@code products} must have a top limb as a factor. */
  private FloatingColumn createColumn(int index, List<Product> products) {
    FloatingColumn column = new FloatingColumn(writer);
    if (index == 2 * FLOATING.topLimb) {
      column.add(products.getFirst().left().multiply(products.getFirst().right()));
      return column;
    }
    // Multiples of 2^32 and 2^16 cancel exactly against a product below 2^69.
    List<Product> sharedProducts = new ArrayList<>();
    if (hasDigit(index - 4)) {
      sharedProducts.add(new Product(digits.get(index - 4), writer.getDoubleConstant(-0x1p32)));
    }
    if (hasDigit(index - FLOATING.topLimb)) {
      sharedProducts.add(
          new Product(digits.get(index - FLOATING.topLimb), writer.getDoubleConstant(0x1p16)));
      sharedProducts.add(products.getFirst());
    }
    for (Product product : products.reversed()) {
      if (!sharedProducts.contains(product)) {
        column.addProducts(List.of(product));
      }
    }
    for (int distance : new int[] {4, 2}) {
      if (hasDigit(index - distance)) {
        column.add(digits.get(index - distance));
      }
    }
    if (!sharedProducts.isEmpty()) {
      column.addProducts(sharedProducts);
    }
    return column;
  }

  private static boolean hasDigit(int index) {
    return index >= 0 && index < DIGIT_COUNT;
  }
}
