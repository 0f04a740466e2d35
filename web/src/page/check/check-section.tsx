import { useState } from "preact/hooks";
import type { Board } from "../../client/board";
import { checkReceipt } from "../../client/receipt-check";
import { decodeBallot } from "../../protocol/ballot";
import { MAXIMUM_RECEIPT_BYTE_COUNT, type Receipt, TRACKING_CODE } from "../../protocol/receipt";
import { Field } from "../components/form";
import { ActionButton, Heading } from "../components/layout";
import { buildFragment, extractLinkedCode } from "../location";
import { parseVoterNumber, Problem, requireValidCode } from "../problem";
import type { SectionProperties } from "../section";
import { getText } from "../text";
import { TaskForm } from "./task-form";
import { type CheckedReceipt, CheckResult } from "./check-result";
import { readReceiptFile } from "./receipt-file";

/** A tracking code or a receipt file. Entering one removes the other. */
type ReceiptSource = string | File;

async function readReceipt(board: Board, source: ReceiptSource): Promise<Receipt> {
  if (source instanceof File) {
    const buffer = await source.slice(0, MAXIMUM_RECEIPT_BYTE_COUNT).arrayBuffer();
    return readReceiptFile(board.election, new Uint8Array(buffer));
  }
  if (!source.trim()) throw new Problem("check.empty", "tracking");
  const trackingCode = extractLinkedCode(source, "tracking");
  requireValidCode(TRACKING_CODE, trackingCode, "tracking");
  const receipt = await board.findReceipt(trackingCode);
  if (!receipt) throw new Problem("check.absent");
  return receipt;
}

export function CheckSection({ board, parameters }: SectionProperties) {
  const [source, setSource] = useState<ReceiptSource>(parameters.get("tracking") ?? "");
  const [fileFieldKey, setFileFieldKey] = useState(0);
  const [result, setResult] = useState<CheckedReceipt>();

  function enterCode(code: string): void {
    if (source instanceof File) setFileFieldKey(fileFieldKey + 1);
    setSource(code);
    setResult(undefined);
  }

  async function runCheck(data: FormData): Promise<void> {
    const rollIndex = parseVoterNumber(String(data.get("voter")));
    const receipt = await readReceipt(board, source);
    // Without this comparison, a device could show several voters the receipt of one ballot.
    if (decodeBallot(receipt.entry).rollIndex !== rollIndex)
      throw new Problem("check.otherVoter", "voter");
    setResult({ receipt, check: await checkReceipt(board, receipt) });
  }

  if (result) {
    return (
      <div>
        <CheckResult election={board.election} {...result} />
        <div class="actions">
          <ActionButton isSecondary label="check.another" onClick={() => enterCode("")} />
        </div>
      </div>
    );
  }
  return (
    <>
      <Heading>{getText("check.title")}</Heading>
      <p>{getText("check.introduction")}</p>
      <TaskForm submitLabel="check.submit" replicas={board.replicas} onSubmit={runCheck}>
        <Field name="voter" label={getText("voterNumber")} inputMode="numeric" />
        <Field
          name="tracking"
          label={getText("trackingCode")}
          value={source instanceof File ? "" : source}
          onInput={(event) => enterCode(event.currentTarget.value)}
        />
        <Field
          key={fileFieldKey}
          name="file"
          type="file"
          label={getText("check.file")}
          onInput={(event) => setSource(event.currentTarget.files?.[0] ?? "")}
        />
        {source instanceof File && (
          <ActionButton isSecondary label="check.removeFile" onClick={() => enterCode("")} />
        )}
      </TaskForm>
      <p class="links">
        <a href={buildFragment({ page: "vote" })}>{getText("check.withCodes")}</a>
        <a href={buildFragment({ page: "test" })}>{getText("opening.title")}</a>
      </p>
    </>
  );
}
