import { useState } from "preact/hooks";
import type { Board } from "../../client/board";
import { checkReceipt } from "../../client/receipt-check";
import { decodeBallot } from "../../protocol/ballot";
import {
  decodeReceiptFile,
  MAXIMUM_RECEIPT_BYTE_COUNT,
  parseReceipt,
  type Receipt,
  TRACKING_CODE,
} from "../../protocol/receipt";
import { Field, Form } from "../components/form";
import { Heading } from "../components/layout";
import { buildFragment } from "../location";
import { parseInput, parseVoterNumber, Problem, requireValidCode } from "../problem";
import type { SectionProperties } from "../section";
import { getText } from "../text";
import { type CheckedReceipt, CheckResult } from "./check-result";

async function readReceipt(board: Board, data: FormData): Promise<Receipt> {
  const file = data.get("file") as File;
  if (file.name !== "") {
    const bytes = new Uint8Array(await file.slice(0, MAXIMUM_RECEIPT_BYTE_COUNT).arrayBuffer());
    return parseInput(
      () => parseReceipt(board.election, decodeReceiptFile(bytes)),
      new Problem("check.invalidFile", "file"),
    );
  }
  const trackingCode = String(data.get("tracking"));
  requireValidCode(TRACKING_CODE, trackingCode, "tracking");
  const receipt = await board.findReceipt(trackingCode);
  if (!receipt) throw new Problem("check.absent");
  return receipt;
}

export function CheckSection({ board, parameters, onReset }: SectionProperties) {
  const [result, setResult] = useState<CheckedReceipt>();

  async function runCheck(data: FormData): Promise<void> {
    const rollIndex = parseVoterNumber(String(data.get("voter")));
    const receipt = await readReceipt(board, data);
    const ballot = parseInput(
      () => decodeBallot(receipt.entry),
      new Problem("check.invalidFile", "file"),
    );
    // Without this comparison, a device could show several voters the receipt of one ballot.
    if (ballot.rollIndex !== rollIndex) throw new Problem("check.otherVoter");
    setResult({ receipt, check: await checkReceipt(board, receipt) });
  }

  if (result) {
    return (
      <>
        <CheckResult election={board.election} {...result} />
        <div class="actions">
          <button class="secondary" onClick={onReset}>
            {getText("check.another")}
          </button>
        </div>
      </>
    );
  }
  return (
    <>
      <Heading>{getText("check.title")}</Heading>
      <p>{getText("check.introduction")}</p>
      <Form submitLabel="check.submit" onSubmit={runCheck}>
        <Field name="voter" label={getText("voterNumber")} inputMode="numeric" />
        <Field
          name="tracking"
          label={getText("trackingCode")}
          defaultValue={parameters.get("tracking") ?? ""}
        />
        <Field name="file" type="file" label={getText("check.file")} />
      </Form>
      <p>
        <a href={buildFragment({ page: "test" })}>{getText("opening.title")}</a>
      </p>
    </>
  );
}
