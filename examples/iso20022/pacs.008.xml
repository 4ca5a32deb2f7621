<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>run-7</MsgId>
      <CreDtTm>2026-03-02T09:30:00Z</CreDtTm>
      <NbOfTxs>3</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId><EndToEndId>order-1</EndToEndId><TxId>run-7/1</TxId></PmtId>
      <IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Example Buyer</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>B000DEFF</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>B003DEFF</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Example Supplier 1</Nm></Cdtr>
    </CdtTrfTxInf>
    <CdtTrfTxInf>
      <PmtId><EndToEndId>order-2</EndToEndId><TxId>run-7/2</TxId></PmtId>
      <IntrBkSttlmAmt Ccy="EUR">80.00</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Example Buyer</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>B000DEFF</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>ZZZZDEFF</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Example Supplier 2</Nm></Cdtr>
    </CdtTrfTxInf>
    <CdtTrfTxInf>
      <PmtId><EndToEndId>order-3</EndToEndId><TxId>run-7/3</TxId></PmtId>
      <IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt>
      <IntrBkSttlmDt>2020-03-02</IntrBkSttlmDt>
      <SttlmTmReq><RjctTm>17:00:00+01:00</RjctTm></SttlmTmReq>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Example Buyer</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>B000DEFF</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>B003DEFF</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Example Supplier 3</Nm></Cdtr>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
