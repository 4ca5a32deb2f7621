package org.zinnia.tierlog.gateway.iso20022;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.stax.WstxInputFactory;
import com.google.common.base.Throwables;
import com.prowidesoftware.swift.model.mx.dic.CreditTransferTransaction39;
import com.prowidesoftware.swift.model.mx.dic.FIToFIPaymentStatusReportV10;
import com.prowidesoftware.swift.model.mx.dic.GroupHeader93;
import jakarta.xml.bind.JAXBContext;
import jakarta.xml.bind.JAXBElement;
import jakarta.xml.bind.JAXBException;
import jakarta.xml.bind.Marshaller;
import jakarta.xml.bind.Unmarshaller;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.xml.namespace.QName;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.codehaus.stax2.XMLInputFactory2;

/** The XML parser, and its binding to Prowide's ISO 20022 model, which has no namespaces. */
final class IsoXml {
  private static final int MAX_ELEMENT_DEPTH = 64;
  private static final XMLInputFactory INPUT_FACTORY = createInputFactory();
  private static final JAXBContext CONTEXT = createContext();

  /** An unmarshaller has a finalizer, so one for each transaction would burden the collector. */
  private static final ThreadLocal<Unmarshaller> UNMARSHALLER =
      ThreadLocal.withInitial(IsoXml::createUnmarshaller);

  /** {@code error} names the first element that {@code value} lacks because it was invalid. */
  record Parsed<T>(T value, Optional<String> error) {}

  private IsoXml() {}

  static XMLStreamReader createReader(InputStream input) throws XMLStreamException {
    return INPUT_FACTORY.createXMLStreamReader(input);
  }

  /** Parses an element that {@link Pacs008Reader} has returned. */
  static <T> Parsed<T> parseElement(String xml, Class<T> type) {
    try {
      XMLStreamReader reader = INPUT_FACTORY.createXMLStreamReader(new StringReader(xml));
      List<String> errors = new ArrayList<>();
      Unmarshaller unmarshaller = UNMARSHALLER.get();
      unmarshaller.setEventHandler(
          _ ->
              errors.add(
                  "element "
                      + reader.getLocalName()
                      + (reader.isStartElement() ? " is unexpected" : " has an invalid value")));
      T value = unmarshaller.unmarshal(reader, type).getValue();
      reader.close();
      return new Parsed<>(value, errors.stream().findFirst());
    } catch (JAXBException | XMLStreamException e) {
      throw new IllegalArgumentException(
          "invalid XML: " + Throwables.getRootCause(e).getMessage(), e);
    }
  }

  static <T> void writeElement(String name, Class<T> type, T value, OutputStream output)
      throws IOException {
    try {
      Marshaller marshaller = CONTEXT.createMarshaller();
      marshaller.setProperty(Marshaller.JAXB_FRAGMENT, true);
      marshaller.marshal(new JAXBElement<>(new QName(name), type, value), output);
    } catch (JAXBException e) {
      throw new IOException("cannot write element " + name, e);
    }
  }

  private static XMLInputFactory createInputFactory() {
    XMLInputFactory factory = new WstxInputFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    factory.setProperty(XMLInputFactory2.P_LAZY_PARSING, false);
    // Each element's namespace is compared with a constant.
    factory.setProperty(XMLInputFactory2.P_INTERN_NS_URIS, true);
    factory.setProperty(WstxInputProperties.P_MAX_ELEMENT_DEPTH, MAX_ELEMENT_DEPTH);

    return factory;
  }

  private static JAXBContext createContext() {
    try {
      return JAXBContext.newInstance(
          GroupHeader93.class,
          CreditTransferTransaction39.class,
          FIToFIPaymentStatusReportV10.class);
    } catch (JAXBException e) {
      throw new IllegalStateException("cannot load the ISO 20022 model", e);
    }
  }

  private static Unmarshaller createUnmarshaller() {
    try {
      return CONTEXT.createUnmarshaller();
    } catch (JAXBException e) {
      throw new IllegalStateException("cannot create an unmarshaller", e);
    }
  }
}
